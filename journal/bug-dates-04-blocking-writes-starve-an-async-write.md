# dates-04: blocking writes in a coroutine starve an async write

State: fixed

Found by: a tester of the fixes, a model.

Showed: Beside a coroutine that made a blocking write every 20 ms, an async write of the same checkout never ended.

Cause: The fix of fences-07 had every blocking write on a loop's thread cancel that loop's writes.

Fix: Only a signal's handler does: one that Python has called with the interrupted frame, or a callback outside any
task.

Cost: A blocking call inside a coroutine looks at its own stack.

Test: `test_a_coroutines_blocking_write_leaves_the_async_ones_alone`, in `tests/writer/test_interruptions.py`.
