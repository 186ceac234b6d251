# job-58: a run of breaks costs a holder a lease that nobody broke

State: fixed

Found by: a tester, a model.

Showed: A script broke 250 leases of a holder that was 200 ms from the bucket. It lost its last one too.

Cause: Each break swaps the shared heartbeat. They came faster than the holder could read it and renew.

Fix: The heartbeat says when it was first swapped by a break since its last renewal. If that is over a third of a TTL
ago, and under a whole one, a break waits up to a sixth of the TTL for a renewal. The date only decides who waits, so a
wrong one risks no second holder.

Cost: One more GET for each break, and one more field in a heartbeat with exclusions, which release 0.3.0 ignores. A run
of breaks of a dead holder's leases takes up to two thirds of a TTL longer. A break by 0.3.0 does not wait.

Test: `test_a_run_of_breaks_costs_a_far_holder_no_other_lease` in `tests/leases/test_breaking_any_lease.py`.
