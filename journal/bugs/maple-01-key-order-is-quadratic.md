# maple-01: many large commits at once blocked the loop for a minute

State: fixed

Found by: the tester `maple`, a model. It came with the fix of pond-02.

Showed: 500 gathered commits, each replacing its own prefix with 1,000 keys, stalled the loop for 65 s, and 377 failed.

Cause: Each write was compared with every earlier one, key by key.

Fix: A count of the keys under way gives each write those that it shares, and a prefix is looked up in sorted names.
Those 500 then took 8 s, with a longest stall of 1.7 s.

Cost: Each write's keys are counted as it begins and ends.

Test: It went with the code. [The line](../one-line-of-writes.md) compares no keys.
