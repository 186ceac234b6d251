# seal-04: `close` in a signal handler can hang the call that it interrupts

State: fixed

Found by: a tester, a model.

Showed: About once in some hundreds of tries the call never returned, or raised `RuntimeError`.

Cause: The handler closed the loop after the call had seen it open, and before it had handed its work over.

Fix: A call whose work never began on a loop that has closed says that the database is closed.

Test: `test_a_close_at_any_line_of_a_read_gives_the_record_or_says_so`, with `sync`.
