# job-60: slots start beside a timed-out thread

State: fixed

Found by: a tester, a model.

Showed: Under `overlap = "skip"`, the threads of four slots ran at once.

Cause: The scheduler did not look for a straggler's mark.

Fix: It asks [the same rule](../code-that-may-run.md) as limits and dependencies.

Cost: A thread that never ends stops the schedule until its lock is broken.

Test: `test_no_slot_starts_beside_timed_out_code`, in `tests/jobs/test_job_overlap.py`.
