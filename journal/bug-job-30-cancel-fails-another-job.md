# job-30: cancelling one job fails another that writes from a pool

State: partly fixed

Found by: the suspects tester, a model.

Showed: The other job's write raised `LeaseLost` for the cancelled job's lease.

Cause: A pool's thread borrowed the fence of every open block.

Fix: Work that is handed to a pool is fenced by its own block alone. A bare thread still borrows them all, as the manual
says: one that a job started may be a shared worker that now does another's work.

Cost: none known.

Test: `test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`.

Still open: Cancelling one job can refuse the writes of a bare `Thread` that another job of that process started. In
`tests/known_issues/`, `test_cancelling_one_job_does_not_refuse_the_writes_of_anothers_thread` is expected to fail.

Why it stays: A thread that one job started may be a shared worker, which another job feeds through any object. Its
write then looks the same as the first job's own. The manual promises that such a write is fenced by every open lease,
so saving it would let a cancelled job's work through.
