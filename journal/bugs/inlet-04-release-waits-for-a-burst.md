# inlet-04: a lease's release and a small put wait for their process's earlier burst

State: a stated limit

Found by: the tester `inlet`, a model.

Showed: On a link of 5 Mbit/s, beside two other writers, both ended only with a burst of 200 or 300 puts of 20 kB, after
10 to 24 s. They had taken 3 to 5 s. Behind 700 puts, another machine's `lock -w 20` exited 5.

Cause: A regression from the fix of [hang-37](hang-37-concurrent-puts-on-a-slow-uplink.md). `_may_pass` lets a small
write past the window only if it expects something of a key or a range. A release has only fences.

Fix: A release passes the window. On real processes, behind 600 puts, it took 2.3 s.

Cost: None known.

Test: In `tests/writer/test_windows.py`.

Now: A small put or transaction waits for the burst in [its own line](../one-line-of-writes.md), as the rule requires. Letting it pass broke the order of writes
([pond-01](pond-01-small-put-passes-a-burst.md)). One that leads another line passes the window, as `test_a_put_in_its_own_line_does_not_wait_for_the_whole_of_an_earlier_burst` shows.
