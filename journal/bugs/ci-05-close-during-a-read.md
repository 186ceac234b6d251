# ci-05: a read that `close` overtakes can raise `AttributeError`

State: fixed

Found by: CI, once, in `test_a_signal_handler_may_write_and_close_while_its_thread_reads`.

Showed: A signal handler closed the database during a `get`, which raised `AttributeError` in place of "closed".

Cause: The database looked at its checkout twice, and `close` came between the two looks.

Fix: It looks once. A read also no longer fails on waking a loop that has just been closed, which was found by reading.

Test: `test_a_close_at_any_line_of_a_read_gives_the_record_or_says_so`.
