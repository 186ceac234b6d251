# inlet-04: a lease's release and a small put wait for their process's earlier burst

State: open

Found by: the tester `inlet`, a model.

Showed: On a link of 5 Mbit/s, beside two other writers, both ended only with a burst of 200 or 300 puts of 20 kB, after
10 to 24 s. They had taken 3 to 5 s. Behind 700 puts, another machine's `lock -w 20` exited 5.

Cause: A regression from the fix of [hang-37](hang-37-concurrent-puts-on-a-slow-uplink.md). `_may_pass` lets a small
write past the window only if it expects something of a key or a range. A release has only fences.

Fix: None was tried. Fences could count too, or small writes could have a budget of their own.

Test: In `tests/known_issues/test_open_windows.py`.
