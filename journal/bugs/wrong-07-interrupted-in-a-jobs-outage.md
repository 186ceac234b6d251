# wrong-07: a write that is interrupted while its job sits out an outage is not named

State: fixed

Found by: the record tester, a model.

Showed: A timeout cut short an `add` that was saved. `write_ids` was empty, so the repeat counted twice.

Cause: Only the wait for a decision named the write, and not the wait for the job's next lease. The first case had since
come to pass only because the write's own timeout stands still in a job.

Fix: All of `Committer.commit` names its writes. An error met while settling such a write now leaves it unknown.

Cost: none known.

Test: `test_a_write_that_waits_out_an_outage_of_its_job_is_named` in `tests/writer/test_interruptions.py`.
