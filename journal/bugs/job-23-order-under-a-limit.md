# job-23: under a `limit`, a job from a checkout that is behind overtakes an earlier one

State: fixed

Found by: the tester `jobs`, a model.

Showed: Releases that were submitted as v1, v2 and v3 ran with v3 before v2.

Cause: A place in line goes by the last commit that the submitter had read.

Fix: A job whose name has a limit is planned on a current view.

Cost: Such a submission makes one more read of `head`.

Test: `test_turns_under_a_limit_follow_the_order_of_submission` in `tests/jobs/test_job_starts.py`.
