# standin-02: a retry starts beside its timed-out thread once `db.work` has returned

State: partly fixed

Found by: a tester, a model.

Showed: In a loop of `db.work(until_idle=True)`, `job retry` started a job while its first thread had 13 s left.

Cause: The runner released the lock `code of job ID` as it ended, though the thread lived on.

Fix: The runner's lock lasts until the thread ends or the database is closed.

Cost: A thread that outlives its database is not waited for.

Test: `test_a_retried_job_waits_for_code_that_outlives_its_call_of_work` in `tests/jobs/test_job_failures.py`.

Still open: Code that cannot be stopped runs beside the job's next start, and outside its `limit`, once its database is
closed or its lease is lost (job-09). Its writes are refused. Nothing more was tried. The runner could end its process,
or fork for each callable. The test of this is in `tests/known_issues/test_open_sound_jobs.py`.
