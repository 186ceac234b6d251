# standin-02: a retry starts beside its timed-out thread once `db.work` has returned

State: open

Found by: a tester, a model.

Showed: Once `db.work` has returned, `job retry` can start a job beside its own thread that timed out.

Cause: `LiveAttempt.abandon` releases the lock on the job's code, though the process and the thread live on.

No fix has been made. Meanwhile: Define the job as a `command`.

Test: none. It was shown on real processes, and has not yet been staged in a test.
