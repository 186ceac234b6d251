# wrong-44: `--at TIME` missed the writes of the second before it

State: fixed

Found by: a tester, a model.

Showed: With every clock right, on a bucket that rounds its dates up, a read as of a time lacked a write from just
before it.

Cause: `fine_time` used the machine's clock only if it was ahead of the bucket's date, so each round was dated up to a
second ahead.

Fix: It uses the machine's clock if that is within a second, either way. A new store's first position is dated likewise.

Cost: A machine whose clock is under a second behind dates its rounds that much early. Expiry allows for it, through the
round's doubt.

Test: `tests/history/test_rounded_dates.py`.
