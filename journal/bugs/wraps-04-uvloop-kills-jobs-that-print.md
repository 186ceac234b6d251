# wraps-04: under uvloop, a job is killed by SIGPIPE when it prints a second time

State: fixed

**Found by** a tester, a model.

**Showed.** With `db.work` on uvloop, a command that printed, paused and printed again failed with status 141.

**Cause.** uvloop's `add_reader` makes a descriptor non-blocking. The thread that carries a job's output raised at the first
empty pipe, which was then closed.

**Fix.** The pipe is made blocking again once the loop has let go of it.

**Test.** `tests/jobs/test_jobs_under_uvloop.py`.
