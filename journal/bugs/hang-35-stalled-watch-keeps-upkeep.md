# hang-35: a process with a blocked loop keeps the lease for upkeep

State: fixed

Found by: a tester, a model.

Showed: A `watch` whose reader had stalled renewed the lease, so nobody took a snapshot. `leases --break upkeep` said
that nobody held it.

Cause: Renewals come from another thread, but upkeep needs the loop. `--break` knew only of locks.

Fix: That lease is not renewed while the loop has left a call unanswered for a third of the TTL. `leases --break` and
`break_lease` take a kind, since a lock, a job and upkeep may share a name. A job must be cancelled first, or its runner
would take the lease again. Its claim is rewritten with its grant, so that no retry starts before the TTL has passed.

Cost: A program that blocks its loop for about a TTL loses the upkeep that it had begun.

Test: `test_a_blocked_loop_gives_up_the_lease_for_upkeep` in `tests/leases/test_renewals_follow_work.py`.
`test_the_lease_for_upkeep_is_broken_only_by_its_kind` and
`test_a_jobs_lease_is_broken_once_it_is_cancelled_and_no_retry_overlaps_it` in
`tests/leases/test_breaking_any_lease.py`.
