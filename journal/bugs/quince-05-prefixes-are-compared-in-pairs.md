# quince-05: 2,000 commits of 50 prefixes each blocked the loop for 50 s

State: fixed

Found by: the tester `quince`, a model.

Showed: About 1,350 failed. Before the fix of pond-02 they took 2.8 s.

Cause: The fix of maple-01 counted keys, and still compared prefixes in pairs.

Fix: The tester's patch of `writer/key_order.py`. It was measured on a copy, and no other tester has tried it. They then took 5.4 s.

Cost: 500 commits of 1,000 keys went from 5.1 to 7.2 s, in one run each.

Test: none. There was no time to write one.
