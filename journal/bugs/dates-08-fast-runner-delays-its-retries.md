# dates-08: a runner whose date is fast starts its retries late

State: fixed

Found by: a tester of the fixes, a model.

Showed: With a date 50 s fast, a backoff of 5 s took 57 s, during the runner's first hour.

Cause: The fix of job-28 counted delays from the later of two dates for that hour, and only errors of over a minute are
put right.

Fix: It does so only until the bucket's date has settled, or while the log is later than that.

Cost: In its first 30 s, such a runner's retries are still late.

Test: `test_a_runner_whose_date_is_fast_adds_nothing_to_a_backoff_once_the_buckets_has_settled`, in
`tests/jobs/test_job_clocks.py`.
