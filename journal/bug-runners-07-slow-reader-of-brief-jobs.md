# runners-07: brief jobs do not wait for a slow reader, and their output is dropped

State: partly fixed

Found by: the tester `runners`, a model.

Showed: Of 700 jobs that printed 50 kB each, a reader that took 300 kB/s missed 6 MB.

Cause: Output that fits the pipe never blocks its job, so the backlog passed 16 MiB.

Fix: A command that has printed keeps its slot until the reader is within 4 MiB of it, or has stalled.

Cost: Its end is saved that much later. Slots that together print over 12 MiB in one turn can still outrun the reader,
which then gets the mark.

Test: `test_brief_jobs_wait_for_a_slow_reader` in `tests/jobs/test_job_verdicts.py`.

Still open: Slots that together print over 12 MiB in one turn can outrun the reader.
Test: none for that, which is known only from reading the code.
