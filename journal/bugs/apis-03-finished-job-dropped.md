# apis-03: a brief shortage drops the result of a job that exited 0

State: fixed

Found by: a tester, a model.

Showed: With no thread to spare as a job ended, it ran again. With no descriptor, it failed for good.

Cause: `jobs/result_file.py` read the result once. A lack of threads escaped as `RuntimeError`, and any `OSError` was
the job's fault.

Fix: `offload` waits for a thread. The read is tried again while descriptors or memory are short, until the job is told
to stop.

Cost: None.

Test: `test_a_result_is_kept_through_a_shortage` in `tests/jobs/test_job_children.py`.
