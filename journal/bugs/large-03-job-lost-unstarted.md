# large-03: a job ends `lost` without ever running, though its runner lives

State: fixed

**Found by** a tester, a model, in the simulation's seeds 701306 and 702063, and then on real processes. Seed 4516 had shown it before.

**Showed.** With 2 s added to every GET and PUT of `head` and `--ttl 3`, a job with `attempts = 1` was `lost` in 10 of 21 runs. It
had never run, and its dependant then ran.

**Cause.** A claim's lease can lapse before its verdict is heard, since a lease needs a recent `head`. Its renewals then stopped.
Regaining it was as slow, and a sweeper that closed the grant first spent the attempt.

**Fix.** Until the job starts, the runner keeps changing the heartbeat of a claim that has lapsed, so watchers count again. That
moves no deadline, and never replaces "revoked". After two late claims it hands the job back unstarted, since another runner may
do better. The real case passed 20 of 20 runs, where c3f3903 failed 4 of 16 beside it.

**Cost.** A runner that can write heartbeats but cannot commit keeps such a job for a minute longer. It is then `lost` as before.

**Failed attempt.** Beginning only once the verdict was heard. A verdict can come over a TTL after others have seen the grant.

**Test.** `tests/jobs/test_job_late_claims.py`.

Second fix: After that minute the runner excludes the grant from its heartbeat, and states there that it was never used.
Whoever takes the job back then records no attempt, unless it is of 0.3.0. A runner that dies, or can write no
heartbeat, between its claim and the start still costs one: nothing tells that from a job that has started.
