# claim-01: a slow runner kept a job that it could never start

`test_a_runner_whose_claims_come_late_leaves_the_job_to_another` found it, once its random draws had shifted. It failed at 2 of 12 other seeds.
A runner withdraws its claim after two leases have lapsed before the job could start. It counted only those that may have been granted. If a read
of `head` outlasted the TTL, each new lease lapsed before it was sent, so the runner went on trying. After a minute another took the job over, which
spent an attempt: a job with `attempts = 1` ended as `lost` without having run.

Every lapsed lease now counts. The test passes at 40 seeds.
