# loops-09: after Ctrl-C inside a poll, an open database is said to be closed

State: fixed

Found by: the random stress of [stopped loops](../stopped-loops.md), in 5 of 25 programs with Ctrl-C at any bytecode.

Showed: The loop ran again, and an import or a transaction raised "This database is closed".

Cause: Python raised `KeyboardInterrupt` in the task that read `head`. That cancelled its waiters, as closing does.

Fix: They are told that the try failed, and so try again.

Test: `test_ctrl_c_inside_a_poll_does_not_tell_its_reader_that_the_database_is_closed`, in
`tests/writer/test_stopped_loops.py`.
