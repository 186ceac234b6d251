# coda-02: a release that is not confirmed lets a broken lease's work go

State: fixed

Found by: a tester, a model.

Showed: While its holder was throttled, a lease was broken, its block ended, and a signal handler closed the database. A
program that the block had started then overwrote the next holder's record. 0.2.2 has this too.

Cause: `Block.settle` takes a release that the log never confirmed for proof that the lease was held.

In 0.2.3: No fix was tried, for want of time. Keeping such work fenced would also refuse it after any outage at a release.

Fixed in 0.3.0: Only a release that the log confirms lets work go, and any other counts as a
[loss](../failing-safe.md). An async release now outlives its task's cancellation, which would otherwise be one.
`test_a_release_that_close_overtakes_does_not_let_the_program_of_a_broken_lease_go` is in
`tests/leases/test_unlabelled_programs.py`.
