# dune-10: in a busy store, a runner that cannot commit keeps its finished jobs

State: fixed

Found by: the tester `dune`, a model.

Showed: Two of four such jobs were still `running` after 220 s, in one run of three.

Cause: From reading: the empty round of buoy-08's fix is satisfied by anyone's round.

Fix: The runner tries a commit of its own, which changes nothing.

Test: `test_a_runner_that_alone_cannot_commit_gives_up_a_job_that_has_ended` in `tests/jobs/test_job_outages.py`.
