# dusk-01: a script that closes its database in `__del__` or in a suspended generator never exits

State: fixed

Found by: a tester of the fixes, a model.

Showed: The last line ran, and the process hung. So did one that left a generator inside `with db.lease()` or a feed.

Cause: Python finalizes those objects once the database's thread can no longer run, and the call waited for that thread.
0.2.2 hid most cases by closing the database at exit, which the fixes of owed-01 and reader-01 stopped.

Fix: While Python is finalizing, closing a database or a feed returns at once, an abandoned lease's block just ends, and any
other call that needs the thread raises "This database is closed".

Cost: Such a lease stays held for its TTL, as when its holder dies.

Test: `test_a_script_ends_though_its_last_objects_call_the_database`, in `tests/api/test_closing.py`.
