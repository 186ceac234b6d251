# fences-17: a job starts again because a process above its runner lost a lease

State: partly fixed

Found by: the tester of [failing safe](../failing-safe.md), a model.

Showed: A Python program started `bucketlog work`, and later took and lost a lease of its own. The job that was running
ended as `stopped`, and ran a second time. Under 0.2.3 it ran once.

Cause: The runner is now under all of its ancestors' leases, and took a refused result to mean that it had been stopped.

Fix: The attempt fails, as it does when any other result is refused, and its error says to start the runner in
`db.unfenced()`. A runner that a block is known to have started still hands its jobs back.

Rejected: Saving the result would let a runner that a block started by unusual means write past the lease. Keeping the job
until the loss is forgotten would hang a block that waits for its runner.

Test: `test_a_job_does_not_start_again_because_a_process_above_its_runner_lost_a_lease` in `tests/leases/test_unlabelled_programs.py`.

Still open: The job is sound, and fails for a lease that has nothing to do with it. The test of this is in
`tests/known_issues/test_open_untraced_work.py`.

No fix exists, for the reason of [job-30](job-30-cancel-fails-another-job.md). A block can hand work to an older descendant
through any pipe or file, and a job there can return it as its result. That run and the sound one differ only in the meaning of
bytes that bucketlog never sees. The manual promises to refuse the first, so it must refuse both.
