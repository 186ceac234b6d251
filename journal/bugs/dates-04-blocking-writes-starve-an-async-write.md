# dates-04: blocking writes in a coroutine starve an async write

State: fixed

Found by: a tester of the fixes, a model.

Showed: Beside a coroutine that made a blocking write every 20 ms, an async write of the same checkout never ended.

Cause: The fix of fences-07 had every blocking write on a loop's thread cancel that loop's writes.

Fix: A write is cancelled so only once: see third-01. Cancelling only from a signal's handler was tried first, and
caused third-04 and third-05.

Cost: In such a program an async write is sent twice.

Later: Testers found gaps and regressions in this fix: third-01, third-04 and third-05.

Test: `test_a_coroutines_blocking_writes_settle_an_async_one_and_do_not_starve_it`, in
`tests/writer/test_interruptions.py`.
