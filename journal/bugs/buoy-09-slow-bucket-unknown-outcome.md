# buoy-09: with 5 s on each request, a `put` ends with an unknown outcome

State: open

Found by: a tester, a model.

Showed: `put` exited 8 after 31 s. With the wait off, as 0.3.0 had it on Amazon S3, it is saved in 22 s.

Cause: From reading: the wait adds trips, and the first try at each spare and anchor has a short timeout, and is thrown
away.

Fix: None was tried. The first try could be left open too.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
