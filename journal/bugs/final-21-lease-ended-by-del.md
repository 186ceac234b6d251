# final-21: a script whose `__del__` ends a lease can hang at exit

State: fixed

Found by: a tester, a model.

Showed: Scripts that ended about a second after `open` hung in 9 of 215 runs, while printing "This database is closed".

Cause: A block that ended normally while Python was finalizing raised that error. Printing it needs the import lock, which the
database's stopped thread seems to have held, as it imports its upkeep after a second.

Fix: Such a block only checks its lease, and ends. The lease expires by itself.

Limit: Any other exception or import in a `__del__` at that moment may hang likewise, as beside any daemon thread that imports.

Test: The case "lease ended by __del__" of `test_a_script_ends_though_its_last_objects_call_the_database`.
