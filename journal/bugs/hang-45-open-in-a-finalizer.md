# hang-45: `open` in a finalizer at exit hangs

State: fixed

Found by: a tester, a model.

Showed: A program whose `__del__` opened a database never ended.

Cause: The loop's thread was started before the check for finalizing, and starting it waits for it to run.

Fix: `RunningLoop` checks first, and raises `Error`. That covers `init`, `join` and `recover` too.

Cost: None.

Test: The case "opened by __del__" of `test_a_script_ends_though_its_last_objects_call_the_database`.
