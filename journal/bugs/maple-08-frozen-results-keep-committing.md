# maple-08: each result that waits out a freeze makes a commit every 30 s

State: fixed

Found by: a tester, a model. It read the log after the recipe for bad data.

Showed: Five such results made 50 commits in 300 s, and each warned of a failed request that had nothing to do with it.

Cause: A runner whose result is slow tries an empty commit, to learn whether it can make any.

Fix: It makes none while the result waits for a thaw.

Test: `test_results_that_wait_out_a_long_freeze_make_no_commit_and_blame_no_failure`, in `tests/jobs/test_job_rules.py`.
