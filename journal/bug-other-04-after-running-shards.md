# other-04: after running shards

State: open

Found by: the `jobs` tester, a model.

Showed: `job submit --after` many running jobs can exit 7.

Cause: `jobs/holds.py` expects the version of every dependency, and some change before each try lands.

No fix has been made. Meanwhile: Submit it with them, or pause their queue first.

Test: `test_a_job_can_be_submitted_after_shards_that_are_running`, in `tests/known_issues/`, expected to fail.
