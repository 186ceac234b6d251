# runners-07: brief jobs do not wait for a slow reader, and their output is dropped

State: fixed

Found by: the tester `runners`, a model.

Showed: Of 700 jobs that printed 50 kB each, a reader that took 300 kB/s missed 6 MB.

Cause: Output that fits the pipe never blocks its job, so the backlog passed 16 MiB.

Fix: A command that has printed keeps its slot until the reader is within 4 MiB of it, or has stalled. The limit of 16
MiB holds only for a reader that has stalled. For any other it is 256 MiB, which is more than the pipes of 1,000 slots
hold.

Cost: A job's end is saved that much later, and a runner with many slots may hold more output in memory.

Test: `test_brief_jobs_wait_for_a_slow_reader` and the one after it, in `tests/jobs/test_job_verdicts.py`.
