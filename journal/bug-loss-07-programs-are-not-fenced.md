# loss-07: a program that a block or a callable starts is not fenced

State: partly fixed

Found by: the suspects tester, a model.

Showed: A paused holder's child overwrote the next holder's record, and a callable's child saved after `job cancel`.

Cause: Only `lock` and `work` told their commands of the lease.

Fix: `subprocess`, `os.system` and `multiprocessing` pass on a block's lease in `BUCKETLOG_FENCES`. The block keeps a
deadline file from the first such program on, and removes it if it returns with the lease held, which lets them go. A
direct `os.posix_spawn` or `os.spawn*` is not wrapped.

Cost: One thread and two small files for a block that starts a program. The files of one that ends badly stay for 30
days. The variable has a new field, `is_block`.

Test: `test_ending_one_of_two_leases_refuses_its_work_and_no_other` and
`test_work_that_outlasts_a_block_whose_lease_was_lost_saves_nothing` in `tests/leases/test_handed_on_work.py`.

Still open: A program that a lease's block or a job's callable starts by `os.posix_spawn` or `os.spawn*` is not fenced.
In `tests/known_issues/`, `test_a_program_that_a_cancelled_job_spawns_directly_saves_nothing` is expected to fail.
