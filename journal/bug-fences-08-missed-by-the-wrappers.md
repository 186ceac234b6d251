# fences-08: ways to start work that the wrappers miss

State: partly fixed

Found by: the tester of the fixes to fences, a model.

Showed: A block does not fence programs that it starts by `from os import system` or under uvloop, or a
`multiprocessing.Pool` whose module is first loaded inside it.

Cause: `leases/handing_on.py` wraps only what is loaded, under its usual name, when the lease is taken.

Fix: The modules of pools are loaded with the first lease, as for fences-11.

Still open: `from os import system` and uvloop. Meanwhile: Use `subprocess`.

Test: `test_a_program_that_is_started_by_an_imported_system_is_fenced`, in `tests/known_issues/`, expected to fail.
