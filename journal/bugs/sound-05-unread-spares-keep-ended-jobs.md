# sound-05: on MinIO, a runner that can neither commit nor read `lineages/` keeps its ended jobs

State: fixed

Found by: the tester `sound`, a model.

Showed: All 16 stayed `running` for 260 s, though others committed every 2 s. They ended `done` once the runner was
healed. Where it could read, all were given up after 124 s.

Cause: A failed trial commit counted only if the local copy had moved meanwhile (buoy-08). On MinIO the copy waits for
spares that it cannot read.

Fix: The runner reads the commit number from the header of `head`, before and after each trial. That round need not be
saved. But none follows a round that lacks its spare, so an outage of everyone's spares gives one rise at most, and it
takes two. On MinIO the tester's 16 jobs were given up after 125 s.

Cost: Up to two small GETs for each trial, once a job's end has been unsaved for 30 s.

Test: `test_on_minio_a_runner_that_can_neither_commit_nor_read_spares_gives_up_a_finished_job` and the one before it,
in `tests/jobs/test_job_outages.py`.
