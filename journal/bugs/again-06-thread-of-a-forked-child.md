# again-06: a forked child's thread is never let go

State: fixed

Found by: the second tester of the fixes to fences, a model.

Showed: A program that a thread of a block's forked child starts is refused even after the block has returned.

Cause: Before a fork, no deadline file is made for the leases that a thread only borrows. It came with the fixes to
fences.

Fix: A block has one deadline file for all of its work, and its recorded ending says which work is let go.

Cost: None known.

Test: `test_work_that_was_let_go_is_saved` in `tests/leases/test_wrapped_library.py`.
