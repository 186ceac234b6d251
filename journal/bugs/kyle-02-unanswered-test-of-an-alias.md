# kyle-02: an outage at a proven alias is taken for a copy

State: partly fixed

Found by: a tester, a model.

Showed: After 15 s of 503s, the runner exited 12, saying that the store may be a copy. The fix of rows-01 caused this.

Cause: Each process tests a remembered alias again, and a test with no answer raised `NotLive`, which is final.

Fix: It raises `Unavailable`. A test that shows a clone still raises `NotLive`.

Cost: A runner makes the test as it starts. In an outage at that moment it exits 7, as it does if its first sync fails.

Test: `tests/copies/test_clones.py`.

Still open: A runner tests the alias as it starts, and exits 7 if that gets no answer.

Test: none for that. It was found too late.
