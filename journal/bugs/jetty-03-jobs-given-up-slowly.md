# jetty-03: a runner that alone cannot commit gives up its finished jobs a few at a time

State: fixed

Found by: the tester `jetty`, a model.

Showed: They went every 32 s. At worst, 4 of 16 were still `running` after 285 s.

Cause: The jobs shared a heartbeat. Each tried once to swap its own exclusion into it, at the same moment, and the
losers waited for their next failed trial.

Fix: The swap names every lease that is being given up, and a lost race is tried again. Late claims had the same race,
and use the same function.

Test: `test_a_runner_that_alone_cannot_commit_gives_up_all_its_ended_jobs_together` in `tests/jobs/test_job_outages.py`.
Of its 16 jobs, 5 had started again after 200 s of virtual time. Now all have after 137 s.
