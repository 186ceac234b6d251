# kyle-02: an outage at a proven alias is taken for a copy

State: fixed

Found by: a tester, a model.

Showed: After 15 s of 503s, the runner exited 12, saying that the store may be a copy. The fix of rows-01 caused this.

Cause: Each process tests a remembered alias again, and a test with no answer raised `NotLive`, which is final.

Fix: It raises `Unavailable`. A test that shows a clone still raises `NotLive`.

Cost: A runner makes the test as it starts. In an outage at that moment it exits 7, as it does if its first sync fails.
This is a change from 0.3.0, whose runner starts and works if the alias is healthy and only the listed name fails. It is an
accepted cost, and was not mended.
It breaks no promise: only a runner that has started outlasts outages. If it waited, one whose listed name is gone for
good would never end.

Test: `tests/copies/test_clones.py`, which has the runner's start too.
