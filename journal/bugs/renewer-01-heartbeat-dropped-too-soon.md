# renewer-01: after an outage, a job that blocks its runner makes jobs start again

State: fixed

Found by: a tester, a model.

Showed: At a TTL of 6 s, a callable began to keep the GIL 8 s into an outage, and another runner started its job afterwards. Of
four async jobs that an outage had frozen, the first to go on blocked the loop, and jobs of that healthy runner started again.

Cause: The [renewer](../renewer.md) kept a lapsed lease's heartbeat only until the runner's loop had heard of the lapse. That is
long before the loop can take a new lease, and nothing kept watchers off in between.

Fix: The heartbeat goes on until the lease has been replaced, or its work has ended. Three things keep that from costing anything.

- A lapsed heartbeat is renewed only with a recent `head`, as a live one is. Before, a blocked runner that could write but not
  read the log kept its jobs for ever.
- A runner whose disk has failed for 30 s lets go of a job that it is trying to resume, as of one that it is trying to end.
  On a full tmpfs, another runner had the job 35 s after the outage. No test covers that.
- While the loop is running, writes still wait for its new lease. Otherwise they would give up 5 s after a revocation, though
  the job may yet be regained.

The lock `code of job ID` had the same fault, which is [renewer-03](renewer-03-mark-dropped-after-a-lapse.md).

Test: `test_an_outage_costs_no_job_that_begins_to_keep_the_gil_once_its_lease_has_lapsed` and the next two, in
`tests/cli/test_cli_renewer.py`. For async jobs, `tests/cli/test_cli_blocked_through_outages.py`.
