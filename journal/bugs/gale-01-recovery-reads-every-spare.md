# gale-01: `recover` downloads every spare

State: fixed

Found by: a tester, a model.

Showed: After 10,000 puts it took 77 s and 10,261 requests, where 0.3.0 took 7 s and 220. The fix of hull-06 caused
this.

Cause: To extend the trail it read every segment, and nearly all are spares of rounds that a larger one holds.

Fix: It reads the largest first, and skips the spares of the rounds that it has read.

Cost: It still reads the kept log once.

Test: `tests/copies/test_recovery_evidence.py`.
