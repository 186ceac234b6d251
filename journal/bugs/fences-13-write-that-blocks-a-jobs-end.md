# fences-13: a write that blocks a runner's loop as a job ends waits two minutes

State: fixed

Found by: the author of [failing safe](../failing-safe.md), and reproduced by its tester. Both are models.

Showed: A task made blocking writes beside an async runner with 40 brief jobs. It hung, where 0.2.3 made 688 writes and ended.

Cause: Two. The write had borrowed a job's fence, and only the blocked loop could say how that job had ended. And a write
that one release had refused waited for every other release too, though the log still had their grants.

Fix: A runner names its lease before a commit that would let the work go, and takes that back if the commit fails. So the
write can ask the log, as it does for `db.lease`. It waits for no lease that is still granted.

Tried: Believing the log at once, which would spare such a write its second of waiting. A test that closes the grant
behind its holder's back then saved the write, so the holder keeps that second in which to report a loss.

Cost: The task above took 48 s, since it waited about a second for each job. [fences-20](fences-20-loop-blocked-past-a-jobs-end.md)
has since removed that second.

Test: `test_a_write_that_blocks_a_runners_loop_in_a_jobs_last_commit_goes_by_that_commit` and
`test_a_write_that_one_release_refuses_does_not_wait_for_another_that_it_blocks` in `tests/leases/test_unlabelled_programs.py`.
