# cove-09: a limit is exceeded once `db.work` returns beside a thread that the renewer timed out

State: fixed

Found by: the tester `cove`, a model.

Showed: A job kept the GIL for 40 s, was timed out from outside, and ran on. `db.work(max_jobs=1)` returned, and the
next job under `limit = 1` started.

Cause: A runner that ended withdrew every alarm, which told the stand-in that the code had ended.

Fix: Unless the runner has a mark of its own, only the code's end withdraws its alarm.

Test: `test_a_thread_that_was_timed_out_from_outside_keeps_its_turn_once_work_has_returned` in
`tests/cli/test_cli_blocked_runners.py`.
