# loch-02: `since` missed a job that was cancelled between its attempts

State: fixed

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: `job retry --state cancelled --since 15s` exited 0, and left such a job cancelled.

Cause: The fix of job-21 counted the time of a cancel only for a job with no attempts.

Fix: It counts for every cancelled job.

Test: `test_since_takes_a_job_that_was_just_cancelled_between_its_attempts`, in `tests/jobs/test_job_starts.py`.
