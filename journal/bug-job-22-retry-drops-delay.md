# job-22: retry drops delay

State: open

Found by: the `field` tester, a model.

Showed: A delayed job that is retried with its failed dependency runs at once.

Cause: `jobs/ledger.py` makes a retried job due now, although it never started.

No fix has been made. Meanwhile: Retry the dependency alone, and submit the delayed job anew.

Test: `test_a_job_that_is_retried_with_its_dependency_keeps_its_delay`, in `tests/known_issues/`, expected to fail.
