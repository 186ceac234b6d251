# loss-08: a cancelled async job goes on writing from its executor

State: fixed

Found by: the jobs tester, a model.

Showed: 38 of 40 writes from `run_in_executor` were saved after `job cancel`.

Cause: The cancellation closed the job's block, and the thread had only borrowed its fence.

Fix: As for loss-06: work that is given to an executor keeps its block's lease, unless the block returns.

Cost: As for loss-06.

Test: `test_work_that_outlasts_a_block_whose_lease_was_lost_saves_nothing` in `tests/leases/test_handed_on_work.py`.
