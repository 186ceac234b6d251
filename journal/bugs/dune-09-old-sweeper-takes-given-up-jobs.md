# dune-09: beside runners of 0.3.0, a long outage of commits runs finished jobs again

State: fixed

Found by: the tester `dune`, a model. The tester `jetty` found it again, as jetty-01.

Showed: Every PUT of `head` failed for 150 to 220 s, while renewals worked. In 4 of 9 runs, a runner of 0.3.0 then took
over a newer one's finished jobs.

Cause: Since the fix of buoy-08, a runner gives such jobs up, and counts on the sweeper to test that commits work. That
of 0.3.0 does not.

Fix: A runner gives a job up only after two failed trials in a row, during each of which the commit number rose. One
would not do, since an outage may begin or end during it.

Cost: buoy-08 is open again for a quiet store.

Test: `test_a_runner_keeps_a_job_that_has_ended_while_nobody_can_commit` (removed in a05ed56d) in `tests/jobs/test_job_outages.py`.

Since [format 4](../format-4.md): No runner of 0.3.0 works beside a newer one, so this fix and its test are deleted. The sweeper's round alone prevents it, which
`test_no_job_starts_again_though_nobody_could_commit_while_leases_were_renewed` shows.
