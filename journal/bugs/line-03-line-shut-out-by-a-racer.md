# line-03: a busy line of writes is shut out by a writer that never pauses

State: fixed

Found by: a model, in a test of overload. It came with the line of writes.

Showed: A writer 40 ms from the bucket began 1,000 writes a second, beside a near one. None was saved for five seconds, when the first timed out.

Cause: Its posts overwrote one another's rings. The winner heard only of posts that followed one which it had not found, so it counted nobody as waiting, took no role, and never listed the inbox.

Fix: Such proposals count as waiting when a racer decides whether to take the role. See [overload](../overload.md).

Test: `test_a_line_that_outruns_its_rings_is_not_shut_out_by_a_racer`, in `tests/writer/test_overload.py`.
