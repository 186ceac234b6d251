# job-12: a job that ends under a date that is behind is pruned

State: fixed

Found by: the `suspects` tester, a model.

Showed: A job that ended while the bucket's date had been a month behind for 30 s was pruned when the date was put
right, and its id ran again.

Cause: `Timekeeper.latest`, from which a job is kept, left out the machine's date once the bucket's had settled.

Fix: It includes the machine's date until the bucket's is proven. In the same place, `job retry` dropped a cancelled
job's delay if the machine was ahead: it now also asks the log.

Cost: A runner whose date is ahead keeps the jobs of its first hour for that much longer.

Test: `test_a_bucket_whose_date_is_behind_until_it_settles_prunes_no_job` and
`test_a_retry_from_a_machine_that_is_ahead_keeps_the_delay`, in `tests/jobs/test_job_clocks.py`.
