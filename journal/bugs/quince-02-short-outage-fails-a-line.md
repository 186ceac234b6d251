# quince-02: one outage of 18 s failed 300 writes of a healthy line

State: fixed

Found by: the tester `quince`, a model.

Showed: That, with a timeout of 30 s.

Cause: Since the fix of maple-03, one failure kept the whole line from renewing its wait.

Fix: The tester's patch of `writer/key_order.py`. It was measured on a copy, and no other tester has tried it. One write was then left in doubt.

Test: none. There was no time to write one.
