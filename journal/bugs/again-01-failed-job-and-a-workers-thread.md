# again-01: a failed job's lease stays with a worker's thread

State: fixed

Found by: the second tester of the fixes to fences, a model.

Showed: A thread that a process pool's worker started for a job that raised is refused in later jobs.

Cause: `leases/fencing/handing_on.py` gives the thread the first job's lease for good. It came with the fixes to fences.

Fix: The thread's lease is marked as one that an exception lets go, as in the holder's process. While the worker has
work in hand, its threads are also fenced by that work's leases.

Cost: The variable has the new fields `ending_at` and `is_certain`, which 0.2.0 ignores.

Test: `test_a_workers_thread_outlasts_the_block_that_raised_and_is_fenced_by_the_next` in
`tests/leases/test_handed_on_work.py`.
