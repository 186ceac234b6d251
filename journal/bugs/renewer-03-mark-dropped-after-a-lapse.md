# renewer-03: after an outage, a retry starts beside a cancelled thread that keeps the GIL

State: partly fixed

Found by: a tester, a model, as the limit of the fix for [renewer-01](renewer-01-heartbeat-dropped-too-soon.md). 0.2.3 has it too.

Showed: A job was cancelled and retried, and its thread ran on. At a TTL of 6 s, that began to keep the GIL 8 s into an outage.
Another runner then started the retry beside it.

Cause: The heartbeat of the lock `code of job ID` ended once the loop had heard of its lapse.

Fix: It goes on until the lock has been replaced or broken, or the code has ended, as a job's does.

Limit: If the renewer is killed while a call keeps the GIL, nothing is left that could renew or start another. The job was
started again under a new lease, and the first run saved nothing. A process that restarted the renewer could be killed as
well, so this is among the [assumptions](../../docs/guarantees.md#what-is-assumed).

Test: `test_an_outage_lets_no_retry_start_beside_a_cancelled_thread_that_then_keeps_the_gil` in `tests/cli/test_cli_renewer.py`.

Still open: A job starts again beside its first run if the renewer is killed while a call keeps the GIL. A process that
restarts the renewer would only narrow that, and was not tried. The test of this is in
`tests/known_issues/test_open_sound_jobs.py`.
