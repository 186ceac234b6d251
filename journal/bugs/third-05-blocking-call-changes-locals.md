# third-05: a blocking call changes its callers' `locals()`

State: fixed

Found by: a tester of the last fixes, a model.

Showed: Under a running loop on Python 3.11, a loop over `locals()` that called `put` raised, and dropped objects lived
on.

Cause: The first fix of dates-04 looked for a signal's handler by reading each frame's arguments.

Fix: It reads no frame.

Cost: None known.

Test: `test_a_coroutines_blocking_writes_settle_an_async_one_and_do_not_starve_it`, in
`tests/writer/test_interruptions.py`.
