# handed-02: `from os import system` is not fenced in a spawned worker

State: fixed

Found by: a tester, a model.

Showed: The main script's function ran in a spawned pool's worker, and its program overwrote the next holder's record.

Cause: There the script's functions use a dictionary of names that is in no module.

Fix: That dictionary is found through any plain function or method of the script, and is searched like a module's.

Cost: None known.

Test: `system_in_a_spawned_worker` in `tests/leases/test_wrapped_library.py`.
