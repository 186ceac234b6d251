# pine-02: a far writer that submitted failing jobs again ignored its timeout

State: fixed

Found by: the tester `pine`, a model. It came with the fix of loch-05.

Showed: With a timeout of 5 s it was still trying after 50.

Cause: It expected the versions of pending jobs, and each of their attempts refused it once more.

Fix: The fix of loch-05 was undone.

Test: none. The code is gone, and `tests/jobs/test_job_resubmission.py` has the nearest cases.
