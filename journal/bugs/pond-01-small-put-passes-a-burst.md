# pond-01: on a narrow uplink, a small put passes its process's earlier burst

State: fixed

Found by: the tester `pond`, a model.

Showed: At 600 kB/s, a marker landed before 286 of the 300 puts that were called a second earlier.

Cause: A regression from the fix of [inlet-04](inlet-04-release-waits-for-a-burst.md), which let small puts past the
window. The fix of hang-37 had done so for any small write with a precondition.

Fix: Both now wait their turn. Only a cancellation passes, or a small write that ends a lease, or that has a precondition
and changes one of bucketlog's own records. In one run on real processes, no put landed after the marker. Writes that
are already posted can still be passed, which is [pond-02](pond-02-overlapping-writes-out-of-order.md).

Cost: inlet-04 is open again for small puts, and a small transaction waits too.

Test: `test_a_small_put_waits_its_turn_behind_a_burst` in `tests/writer/test_windows.py`.
