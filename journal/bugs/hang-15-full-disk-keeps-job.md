# hang-15: on a full disk a job stays running, past its timeout and `job cancel`

State: partly fixed

Found by: the tester `jobs`, a model.

Showed: A job filled its runner's disk and exited, and was still `running` after 60 s at a TTL of 5 s. In 0.2.0 this
also takes a few large commits by others after the disk has filled.

Cause: The completion needs the local copy, and was tried for ever. A cancel too was seen only in the local copy.
Renewals need no disk, so they went on.

Fix: After 30 s of `DiskError` the runner stops renewing the lease of a job that it is trying to end. It keeps trying,
and saves the result if the disk recovers before anyone else has started the job. While its disk fails, it also reads
the log from the bucket every 2 s, and stops the jobs that it finds cancelled (`jobs/cancel_watch.py`).

Cost: A job that has ended on such a runner can start again elsewhere, as after any runner that is out of touch.

Test: `test_a_runner_whose_disk_stays_full_does_not_keep_its_job` and
`test_a_runner_whose_disk_is_full_stops_only_the_job_that_is_cancelled`, in `tests/jobs/test_job_failures.py`.

Later: [A finished job waits ten TTLs for its runner](../finished-jobs.md). `test_a_job_that_has_ended_on_a_full_disk_is_not_started_again` holds that.

Still open: It runs again elsewhere if the disk stays full for longer. The test of this is in `tests/known_issues/test_open_sound_jobs.py`.

Rejected: Posting the completion without the local copy. Only a combiner reads the inbox. In the simulation, a write
that was posted from the stale copy, without the bell, was undecided after 30 s, both in a quiet store and beside a lone
writer. The runner cannot make the round itself, since judging needs the records at `head`.

Left to try: Completing from a temporary checkout on another disk. It would have to note the write there, and take over
the job's fences. `test_a_runner_whose_disk_stays_full_does_not_keep_its_job` would then have to fill that disk too.
