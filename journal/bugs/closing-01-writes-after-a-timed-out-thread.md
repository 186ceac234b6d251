# closing-01: a program cannot write once `db.work` has left a timed-out thread

State: fixed

Found by: a tester of the last fixes, a model.

Showed: Its writes raised `LeaseLost` until that thread ended.

Cause: The fix of standin-02 kept the thread's task, and so its block, open for as long as the mark.

Fix: The block closes when `work` returns, and the mark waits for the thread itself.

Cost: None known.

Test: `tests/jobs/test_timed_out_threads.py`.
