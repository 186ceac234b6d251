# fences-04: a forked child's program is refused after the block has returned

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A service that a block had forked started a program, which could never write again. The fix of loss-07 caused
it.

Cause: The child could keep no deadline file, and only that file's removal lets a program go.

Fix: A block makes the file before it forks.

Cost: A thread and two small files for a block that forks.

Test: `test_a_block_that_returns_lets_go_the_program_of_a_forked_child` in `tests/leases/test_handed_on_work.py`.
