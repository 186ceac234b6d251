# runners-08: interrupting `db.work` in a filter's grace makes a finished job run again

State: fixed

Found by: the tester `runners`, a model.

Showed: Ctrl-C 2 s after a job had exited 0, leaving `tail -f | grep` behind, gave two starts.

Cause: Since the fix of loss-48 the keeper reports the exit only after the grace, and a cancelled runner did not wait
for that.

Fix: It waits, if the keeper has said that only leftovers remain, and then saves the verdict.

Cost: Such a runner ends up to 5 s later.

Test: `test_a_command_is_done_although_its_runner_is_cancelled_while_a_filter_lingers` in
`tests/jobs/test_job_verdicts.py`.
