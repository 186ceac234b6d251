# ci-03: the simulation blamed an outage for a write that lost to other writers

State: fixed

Found by: CI, at the simulation's seed 150, once other fixes had changed its course.

Showed: "failed by an outage". A job's large write, with a timeout of 5 s, was refused after 13 s. No fault was striking. Its
lease was renewed throughout, and three other writers, 200 ms from the bucket, won each race.

Cause: The checker. It took any `Unavailable` in a job for an outage's doing, though [the manual](../docs/jobs.md#outages)
lets a call give up once the bucket has worked for its whole timeout.

Fix: The checker excuses a refused write only if, during that call, renewals went on unbroken for longer than its timeout
and the log took a commit. The seed, workload and limits are unchanged. The product is too: why that write got no turn in
13 s is among the [leads](leads.md).

Test: Five cases of `job_whose_write_gives_up` in `tests/lab/checker/test_history_checker.py`. The planted bug of this rule is
still caught.
