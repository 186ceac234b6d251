# recover-01: `recover` at a damaged forwarding address starts a second live store

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** After a move, one bit flipped in the old `head`. `recover` in a checkout that had not followed exited 0, and
both places took writes.

**Cause.** A damaged `head` was always taken for a store's.

**Fix.** The start of either of its two envelopes shows that it was a forwarding address. Then `recover` exits 12,
unless `--to` and `--force` are given.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_a_damaged_forwarding_address_is_not_taken_for_a_damaged_store`.
