# rescue-06: a move cannot be finished from a checkout that lacks its own last write

State: fixed

Found by: a tester of the fixes, a model.

Showed: With the old place closed, `move` there exited with 1 every time.

Cause: The fix of known-02 read the ledger in a way that first catches up, and no place was open.

Fix: It reads the copy as it is.

Cost: None known.

Test: `test_a_move_is_finished_from_a_checkout_that_lacks_its_own_last_write`, in `tests/copies/test_move.py`.
