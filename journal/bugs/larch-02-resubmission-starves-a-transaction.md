# larch-02: a slow transaction that submitted pending ids again failed beside a runner

State: fixed

Found by: the tester `larch`, a model. It came with the fix of loch-05.

Showed: A function of 11 s that submitted 20 pending ids ran three times, and failed with `Conflict`.

Cause: Its jobs were planned on the view from the function's start, so each job that ended meanwhile ran the function again.

Fix: The fix of loch-05 was undone, along with two mends that planned only the jobs again.

Test: `test_a_slow_transaction_does_not_run_again_because_a_job_that_it_submits_has_ended`, in `tests/jobs/test_job_resubmission.py`.
