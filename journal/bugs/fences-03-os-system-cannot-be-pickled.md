# fences-03: `os.system` cannot be pickled after a lease

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: `pool.map(os.system, commands)` raised `PicklingError`, and `InterpreterPoolExecutor` took no work in a block.
The fix of loss-06 and loss-07 caused both.

Cause: The wrapper claimed to be `posix.system`. A subinterpreter cannot load bucketlog, which unpickling the work
needs.

Fix: The wrapper names `os` as its module. Work for subinterpreters is passed on untouched. `subprocess` also dropped
what `os.putenv` had set, so the variable is now added to the C library's environment, not to `os.environ`.

Cost: That is read through `ctypes`. Without it, `os.environ` serves.

Test: `test_os_system_can_still_be_pickled` and `test_a_blocks_program_gets_what_putenv_has_set` in
`tests/leases/test_handed_on_work.py`.
