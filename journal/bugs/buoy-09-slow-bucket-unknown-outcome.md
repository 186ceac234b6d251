# buoy-09: with 5 s on each request, a `put` ends with an unknown outcome

State: open

Found by: a tester, a model.

Showed: `put` exited 8 after 31 s. With the wait off, as 0.3.0 had it on Amazon S3, it is saved in 22 s.

Cause: A trace shows two polls thrown away after 2 s and 3.8 s, while the timeout grows. Five trips follow: `head`, the
last round's spare, the swap, its spare, and `head` again, since that spare was late. No try at a spare or the anchor is
lost.

Tried: Giving a new process's second poll the longest timeout, 8 s. In the simulation the write was then saved in 27 s,
but still not with 6 s on each request, since the five trips remain. It was left out: it would double the wait of every
command whose first two polls hang. Asking for the copy's last spare beside the first poll is left to try.

Test: `tests/known_issues/test_open_spare_waits.py`.
