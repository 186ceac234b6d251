# job-43: a job that cannot start uses up every throw-away runner

State: fixed

Found by: a tester, a model.

Showed: One urgent job lacked an import. Ten runners with `--max-jobs 1` each handed it back and exited, and three sound
jobs never ran.

Cause: The claim counted towards `--max-jobs` although it was handed back.

Fix: It no longer counts.

Cost: None.

Test: `test_a_job_that_is_handed_back_does_not_count_towards_max_jobs`, in `tests/jobs/test_job_throw_away_runners.py`.
