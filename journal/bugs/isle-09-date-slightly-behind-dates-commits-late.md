# isle-09: a date that is 30 ms behind dates each commit a second late

State: fixed

Found by: a tester, a model.

Showed: On a bucket that rounds its dates up, a read as of now lacked the checkout's own write of 0.4 s before.

Cause: wrong-44's fix used the machine's date only within a second of the bucket's, all of which the rounding can take.

Fix: A date that is within 3 s is moved to the nearest time within that second.

Cost: None known.

Test: `tests/history/test_rounded_dates.py`.
