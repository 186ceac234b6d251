# job-38: the pause between a login program's runs starts a job twice

State: fixed

Found by: a tester of other-30's fix, a model. No release had it.

Showed: An outage of 75 s stopped both the bucket and a runner's `credential_process`, and its keys expired meanwhile. The
program's last run was 2 s before the outage ended, and its next was a minute away. Another runner waited one TTL, and then
started the job again. With 0.2.3, the job went on.

Cause: The pauses took no account of leases.

Wrong guess: Shortening the pause at each renewal. The job still started twice, since a lapsed lease is no longer renewed.

Fix: Code that renews a lease, or regains or ends a job, states that it needs keys within a sixth of the TTL. The same
outage then cost no attempt.

Cost: A runner whose login ends under a running job runs the program every 5 s, until somebody logs in or stops it. An idle
one pauses as before. Without keys, a process cannot ask whether the job is still its own.

Tests: `test_a_suspended_job_does_not_wait_out_the_pause_of_a_login_program` and
`test_a_lease_does_not_wait_out_the_pause_of_a_program_that_works_again`.
