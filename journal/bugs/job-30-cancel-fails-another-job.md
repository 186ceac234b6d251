# job-30: cancelling one job fails another that writes from a pool

State: partly fixed

Found by: the suspects tester, a model.

Showed: The other job's write raised `LeaseLost` for the cancelled job's lease.

Cause: A pool's thread borrowed the fence of every open block.

Fix: Work that is handed to a pool is fenced by its own block alone. A bare thread still borrows them all, as the manual
says: one that a job started may be a shared worker that now does another's work.

Cost: none known.

Test: `test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`.

Left open in 0.2.3: Cancelling one job can refuse the writes of a bare `Thread` that another job of that process started.

Why it stays: A thread that one job started may be a shared worker, which another job feeds through any object. Its
write then looks the same as the first job's own. The manual promises that such a write is fenced by every open lease,
so saving it would let a cancelled job's work through.

In 0.3.0: [Fences now fail safe](../failing-safe.md), so the refusal lasts until `db.forget_lost_leases()`. It is now in the
[manual](../../docs/leases.md#pools-and-threads), and
`test_cancelling_one_job_refuses_only_the_bare_threads_that_may_have_had_its_work` in `tests/leases/test_lost_leases.py`
requires it.

In 0.5.0: The refusal [lasts for good](../losses-are-never-forgotten.md), and such a thread can write with `job.put`.

Still open: That refusal can fail a sound job. By the argument above, no fix exists. The test of this is in
`tests/known_issues/test_open_untraced_work.py`.
