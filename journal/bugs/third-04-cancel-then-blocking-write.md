# third-04: a cancelled async put lands on its canceller's blocking put

State: fixed

Found by: a tester of the last fixes, a model.

Showed: After `task.cancel()` and a blocking put in one coroutine, the cancelled write landed last.

Cause: The first fix of dates-04 settled a loop's writes only for a signal's handler, and the cancelled task had not yet
run.

Fix: Every blocking write on the loop's thread settles them again.

Cost: See dates-04.

Test: `test_a_coroutines_blocking_writes_settle_an_async_one_and_do_not_starve_it`, in
`tests/writer/test_interruptions.py`.
