# again-05: a forked pool's initializer is not fenced

State: fixed

Found by: the second tester of the fixes to fences, a model.

Showed: A process pool's initializer is not fenced.

Cause: The pool forks with the open blocks cleared. It came with the fixes to fences.

Fix: The initializer of any pool is fenced as a thread of the block that made the pool is, in the workers that start
while that block is open. A later worker serves other work, and a refusal would break its pool.

Cost: None known.

Test: `test_a_lost_block_does_not_refuse_the_initializer_of_a_later_worker` and
`test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`.
