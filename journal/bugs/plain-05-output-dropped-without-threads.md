# plain-05: a job's output is dropped while no thread can be started

State: fixed

Found by: a tester, a model.

Showed: While another process was at `ulimit -u` for 4 s, none of a job's 2,000 lines reached the runner's standard error.

Cause: Each burst of output starts a thread to write it. If that failed, the burst was dropped.

Fix: It stays queued, and the thread is tried again at the next output and at the job's end. A runner that is ending and
still has no thread writes it itself.

Cost: Such output comes late. That last write blocks the runner's loop if its reader has stalled.

Test: `test_output_reaches_standard_error_after_a_lack_of_threads` in `tests/jobs/test_job_children.py`.
