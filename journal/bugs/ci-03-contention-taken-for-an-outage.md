# ci-03: the simulation blamed an outage for a write that lost to other writers

State: fixed

Found by: CI, at the simulation's seed 150, once other fixes had changed its course.

Showed: "failed by an outage". A job's large write, with a timeout of 5 s, was refused after 13 s. No fault was striking. Its
lease was renewed throughout. It waited 7 s for a turn, and then lost three races to writers that were 200 ms from the bucket.

Cause: The checker. It took any `Unavailable` in a job for an outage's doing, though [the manual](../../docs/jobs.md#outages)
lets a call give up once the bucket has worked for its whole timeout.

Fix: The checker excuses one case. The job's lease never lapsed, and its runner had no trouble. Its write was large, was sent, was beaten
by a commit, and was still being sent in its last timeout. Renewals were unbroken for longer than that timeout. The seed,
workload and limits are unchanged. So is the product: that such writes can take too long is the open bug
[strict-01](strict-01-many-far-large-writers.md). A large write whose swaps the product always dropped would be excused too.

Failed attempt: The first excuse asked only for renewals and a commit. A tester, a model, planted two bugs in which a job's
write is never sent, and showed that it hid them. Another showed that the second hid a small write that was always dropped.

Test: The cases of `job_whose_write_gives_up` in `tests/lab/checker/test_history_checker.py`, and the planted bug
`a_jobs_writes_stick_after_an_outage`.
