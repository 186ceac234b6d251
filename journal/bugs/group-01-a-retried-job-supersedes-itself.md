# group-01: a job that supersedes its own group, and is retried, is announced as cancelled

State: fixed

Found by: the tester `hazel`, a model, with a command whose result had `fail` and a submission with `supersede`.

Showed: `job watch` printed the job as `cancelled`, and it then ran again.

Cause: A result's own job was spared only because it had ended. With a retry left it is pending, so its commit both cancelled it and stored it for the retry.

Fix: A submission never supersedes a job that its own commit changes.

Test: `test_a_failed_attempt_that_supersedes_its_own_group_is_retried_and_has_not_ended`, in `tests/jobs/test_job_groups.py`.
