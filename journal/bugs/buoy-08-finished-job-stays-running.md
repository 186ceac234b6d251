# buoy-08: a runner that cannot reach `lineages/` keeps a finished job running

State: fixed

Found by: a tester, a model.

Showed: The job was still `running` 12 TTLs after its command ended, beside a healthy runner. With the wait off, as
0.3.0 had it on Amazon S3, it ends at once.

Cause: From reading: the writer cannot secure the last round, and never posts to the inbox instead. Its heartbeat goes
on.

Fix: Once an end has been unsaved for 30 s, the runner warns, and tries a commit that changes nothing. If two fail while
its lease holds, it excludes that from its heartbeat. It goes on trying, and saves the result if nobody has started the
job meanwhile.

Failed attempts: That alone started jobs again after an outage of everyone's commits, in 3 of 6 runs. So a sweeper first
makes an empty round, whose failure gives the holder the usual reprieve. Doing that for every overdue job made 27 of 200
takeovers late on a lossy link, so it is done only for excluded ones.

Rejected: Posting the completion. Nobody reads the inbox of a quiet store.

Left open in 0.4.0: A sweeper of 0.3.0 makes no such round (dune-09), so a failed trial now counts only if others committed
during it. In a quiet store the job stays `running`, which is better than running twice.

Cost: The job runs again elsewhere, as after any runner that is cut off.

Test: `test_a_runner_that_alone_cannot_commit_gives_up_a_job_that_has_ended` and the next, in
`tests/jobs/test_job_outages.py`.

Tried for a quiet store, and not kept: After a failed trial, the holder wrote an object under `leases/` that 0.3.0 takes
for a spent heartbeat. Each sweeper that saw it tried one commit, which is the evidence that a quiet store lacks. The
open test then passed, but:

- On real processes and MinIO, none of 16 jobs was given up in 300 s. The simulation gave up all 16. The cause was not
  traced.
- With 97% of everyone's PUTs of `head` failing, the holder gave its job up in 2 of 24 simulated runs, against none
  without the change. The sweepers' reprieve prevented a second start, but a sweeper of 0.3.0 does not test commits.

Left to try: The same, with more rises required before giving up, once the first of those is understood.

Closed by [format 4](../format-4.md): every sweeper now tests that commits work, so two failed trials count whether or not others commit, and the holder's
look at `head` is deleted. The test is `test_a_runner_that_alone_cannot_commit_gives_up_a_finished_job_in_a_quiet_store`.
