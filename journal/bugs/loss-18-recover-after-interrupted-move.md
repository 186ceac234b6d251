# loss-18: after an interrupted move, `recover --to` lacks a saved write

State: fixed

**Found by** an earlier tester, a model.

**Showed.** It exited 0 in a checkout that was behind a collected rewind.

**Cause.** It took each place once, in the order that it met them.

**Fix.** It came with format 2. It restores from the newest whole `head` anywhere, even inside a forwarding address, and
then pieces the remains together.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_a_recovery_after_an_unfinished_move_has_every_saved_write`.
