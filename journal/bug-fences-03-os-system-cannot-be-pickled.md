# fences-03: `os.system` cannot be pickled after a lease

State: partly fixed

Found by: the tester of the fixes to fences, a model.

Showed: `pool.map(os.system, commands)` raised `PicklingError`, and `InterpreterPoolExecutor` took no work in a block.
The fix of loss-06 and loss-07 caused both.

Cause: The wrapper claimed to be `posix.system`. A subinterpreter cannot load bucketlog, which unpickling the work
needs.

Fix: The wrapper names `os` as its module. Work for subinterpreters is passed on untouched.

Cost: None known.

Test: `test_os_system_can_still_be_pickled` in `tests/leases/test_handed_on_work.py`.

Still open: In a block, `subprocess` drops variables that were set by `os.putenv`.
In `tests/known_issues/`, `test_a_blocks_program_gets_what_putenv_has_set` is expected to fail.
