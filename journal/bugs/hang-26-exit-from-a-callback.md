# hang-26: `sys.exit` in a progress callback hung the call

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** The import neither returned nor raised.

**Cause.** `SystemExit` ends an event loop, here the one that the caller was waiting on.

**Fix.** The loop goes on, and the task passes the exit to the caller.

**Cost.** None known.

**Test.** `test_an_exit_from_a_callback_reaches_the_caller`.
