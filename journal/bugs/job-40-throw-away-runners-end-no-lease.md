# job-40: throw-away runners never start a dead runner's job again

State: open

Found by: a tester, a model.

Showed: Two lanes of `work --max-jobs 1 --until-idle` ran 7 s jobs. Twelve TTLs after a runner was killed, its job was
still `running`.

Cause: A sweeper counts a TTL from its own first sight of a heartbeat, and each runner left before that was over.

Fix: A runner that ends by itself first lists the heartbeats. If the bucket's dates say that one has missed a renewal,
it watches on until that is renewed or ended, or until it sees that one who has watched for longer is alive. The date
only says whether to stay, and the proof is unchanged. The lease above now ends after 14 s.

Why it is open: The count begins with the runner that is up when the renewal is missed. So if no runner lasts for a
third of the TTL, the lease ends up to that much later than the promised TTL and 5 s. [Throw-away
runners](../throw-away-runners.md) has the two ways to close that gap, and what each would break. Neither was built.

Cost: A LIST as a runner exits, if some lease is older than a third of its TTL. One runner stays for a TTL when a holder
dies, and those that leave meanwhile stay for about 2 s.

Test: `test_a_dead_runners_job_starts_again_though_no_runner_would_live_for_a_ttl`, in
`tests/jobs/test_job_throw_away_runners.py`. What is left is shown by
`test_a_dead_holders_lease_ends_in_time_though_no_runner_lives_from_one_renewal_to_the_next`.
