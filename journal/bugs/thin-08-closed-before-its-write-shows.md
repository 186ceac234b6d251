# thin-08: a narrow checkout that is closed just after a write answers no read offline

State: fixed

Found by: a tester, a model, by reading.

Showed: A program wrote and closed its database. With no network, every read of that checkout then raised `Unavailable`.

Cause: The verdict came from an answer, before the next poll. A checkout that lacks a write which it has saved refuses to read.

Fix: It polls once as it closes, if it lacks one. A crash or an outage within one poll of a write still leaves it so.

Test: `test_a_checkout_that_is_closed_just_after_a_write_can_be_read_offline`, in `tests/narrow/test_narrow_writes.py`.
