# job-47: a lost slot is woken beside the next one

State: fixed

Found by: a tester, a model.

Showed: With `overlap = "skip"` and `attempts = 1`, a runner was cut off, and the next slot started elsewhere. The first
runner came back and resumed its job.

Cause: The scheduler relied on the job's end, and did not write it off as dependencies and limits do.

Fix: It asks [the same rule](../code-that-may-run.md), which writes the newest slot off in the commit that submits the
next. It cannot find an older slot that was retried and then lost, so that one is written off as it is lost.

Cost: A cut-off runner cannot finish a `lost` job that was retried or held, if its id begins as a slot's does.

Test: `test_a_lost_slot_is_not_woken_beside_the_next`, in `tests/jobs/test_job_overlap.py`.
