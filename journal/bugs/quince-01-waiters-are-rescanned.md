# quince-01: 2,000 commits in ten lines took 208 s of CPU

State: fixed

Found by: the tester `quince`, a model.

Showed: That, against 1.5 s before the fix of pond-02.

Cause: Each round compared every waiter with every earlier write again.

Fix: The tester's patch of `writer/key_order.py`. It was measured on a copy, and no other tester has tried it. They then took 6.2 s.

Test: none. There was no time to write one.
