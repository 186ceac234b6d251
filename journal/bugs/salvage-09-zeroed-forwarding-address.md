# salvage-09: `recover` at a zeroed forwarding address starts a second live store

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** After a move, the old `head` was zeroed or emptied. Both places then confirmed writes.

**Cause.** Only the damaged bytes were searched for a forwarding address.

**Fix.** `recover` also refuses if the copy that the move left under `heads/` is no older than the last round there. If
that copy is gone too, or `recover --to` closed the place, a zeroed address is like a deleted one.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_a_damaged_forwarding_address_is_not_taken_for_a_damaged_store`.
