# job-28: wrong date starts early

State: open

Found by: the `record` and `suspects` testers, which are models.

Showed: A wrong date at the bucket starts delayed jobs, retries and schedules early.

Cause: `bucket/timekeeping.py` accepts a date that is steady for 30 s, even against both the machine and the log.
`jobs/attempt.py` dates a retry or a result's delay by the bucket alone.

No fix has been made. Meanwhile: Stop runners while the bucket's date is wrong.

Test: `test_a_bucket_whose_date_is_ahead_starts_no_job_early`, in `tests/known_issues/`, expected to fail.
