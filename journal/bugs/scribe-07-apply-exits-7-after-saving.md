# scribe-07: `apply` exits 7 after its commit is saved

State: fixed

Found by: a tester of the fixes, a model. 0.2.2 has it too.

Showed: The link dropped just after the commit of a schedule and a new limit. `apply` exited 7, which means that nothing was
written, but the schedule was active.

Cause: It goes on to line up the waiting jobs under the new limit, and let the errors of that step out as its own.

Fix: That step only warns, since the limit holds without it, and a runner does it at its next claim. If it is interrupted,
`write_ids` names the commit of the definitions.

Cost: None known.

Test: The two named `test_an_apply_that_is_*`, in `tests/jobs/test_job_limits.py`.
