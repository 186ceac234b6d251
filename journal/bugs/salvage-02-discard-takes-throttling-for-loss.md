# salvage-02: `recover --discard` takes throttling for lost objects

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** After 33 s of 503s, it exited 0 with 1 of 9 records, though every object was intact.

**Cause.** The fix of recover-06 took an object that failed for a whole timeout for lost.

**Fix.** It goes on only if the local copy comes past that object's round some other way. Otherwise it exits 7.

**Cost.** An object that has rotted for good, with no way past it, must be deleted by hand first. The message says so.

**Test.** In `tests/copies/test_left_out.py`, `test_a_recovery_that_may_discard_drops_no_commit_over_a_failed_read`.
