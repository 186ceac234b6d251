# maple-03: the timeouts of a line of wide writes added up

State: fixed

Found by: the tester `maple`, a model. It came with the fix of pond-02.

Showed: While uploads of attachments failed and small writes worked, ten gathered commits of one prefix raised after 5, 10, ... 50 s, with a timeout of 5 s.

Cause: Any decided write of the database renewed the wait of those in line.

Fix: It does not renew the wait of one whose last predecessor was unavailable or ended in doubt. On real processes, all ten then raised within 10.1 s.
Counting only the decisions of writes that it meets was not tried: its predecessor may be waiting in a healthy line of other keys.

Cost: A write in such a line can take two timeouts to raise, and a small one behind them raises too, where it used to be saved at 50 s.

Since [the line](../one-line-of-writes.md), their uploads fail side by side, and a wait is renewed only by its own line's progress.

Test: `test_unrelated_writes_do_not_keep_a_failing_line_waiting`, in `tests/writer/test_line.py`.
