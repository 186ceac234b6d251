# again-06: a forked child's thread is never let go

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A program that a thread of a block's forked child starts is refused even after the block has returned.

Cause: Before a fork, no deadline file is made for the leases that a thread only borrows. It came with the fixes to
fences.

No fix has been made. Meanwhile: Start it from the child's main thread.

Test: `test_a_program_of_a_forked_childs_thread_is_let_go_when_the_block_returns`, in `tests/known_issues/`, expected to
fail.
