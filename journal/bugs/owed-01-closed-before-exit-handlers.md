# owed-01: a database is closed at exit before other handlers have written

State: fixed

Found by: a tester of the fixes, a model, as owed-01 and owed-02.

Showed: A `logging` handler's last write was refused. And a database that was a function's local, or in a forked child of
`multiprocessing`, still left its last write with no spare.

Cause: The first fix of tally-01 closed the databases that were still referred to, from `atexit`.

Fix: The exit waits for the uploads themselves, and closes nothing for them.

Cost: See tally-01.

Test: `test_a_script_that_never_closes_its_database_leaves_a_spare_of_its_last_write` (removed in 1a16e835), in `tests/replica/test_spares.py`.
