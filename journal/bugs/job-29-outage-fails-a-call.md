# job-29: an outage fails a job that is inside a call

State: fixed

Found by: the `earlier` tester, a model.

Showed: Writes, reads, transactions and backups timed out in outages of 36 to 45 s, or on waking after them.

Cause: Their deadlines counted the outage, and the time for which the job was frozen.

Fix: Inside a job, every deadline is on a clock that the runner winds only while the bucket answers. See
[outages](../jobs-through-an-outage.md#a-jobs-own-timeouts).

Cost: Waits inside a job end later.

Later: The same harm came by another way: ledger-01.

Test: `test_no_call_of_a_job_fails_for_an_outage` in `tests/jobs/test_job_timeouts.py`;
`test_a_command_sits_out_an_outage_whether_or_not_it_is_frozen` in `tests/cli/test_cli_job_timeouts.py`.
