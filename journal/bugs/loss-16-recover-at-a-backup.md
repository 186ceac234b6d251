# loss-16: `recover` in a checkout of a backup makes a second live store

State: fixed

**Found by** an earlier tester, a model.

**Showed.** The backup had lost its `head`, and plain `recover` brought it to life beside the store.

**Cause.** Only `head` said that the place was a copy.

**Fix.** It came with format 2. A checkout notes the home that `head` named, and `recover` exits 12 at a copy.

**Cost.** A checkout with no note needs `--force`.

**Test.** In `tests/copies/test_recovery_elsewhere.py`, `test_a_copy_that_lost_its_head_does_not_come_alive`.
