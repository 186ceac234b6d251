# loops-09: after Ctrl-C inside a poll, an open database is said to be closed

State: partly fixed

Found by: the random stress of [stopped loops](../stopped-loops.md), in 5 of 25 programs with Ctrl-C at any bytecode.

Showed: The loop ran again, and an import or a transaction raised "This database is closed".

Cause: Python raised `KeyboardInterrupt` in the task that read `head`. That cancelled its waiters, as closing does.

Fix: They are told that the try failed, and so try again.

Test: `test_ctrl_c_inside_a_poll_does_not_tell_its_reader_that_the_database_is_closed`, in
`tests/writer/test_stopped_loops.py`.

Still open: Under `run_until_complete`, Ctrl-C can still strike any of the database's own tasks. It was raised at the
start of each of about 570 functions that a `put` runs. After 11 of them, the next `put` raised the same
`KeyboardInterrupt` again. That sweep did not show the worse case of [stopped loops](../stopped-loops.md#limits), in
which writes raise `Unavailable` until the database is opened again. Starting an interrupted task again, and telling its
waiters only that a try failed, was not tried. The test of this is in `tests/known_issues/test_open_raw_errors.py`.
