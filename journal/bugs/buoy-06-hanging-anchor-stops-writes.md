# buoy-06: reads of the anchor that hang stop every write

State: fixed

Found by: a tester, a model.

Showed: `put` exited 7 after 28 s, though all else answered. The fix of spares-18 caused this.

Cause: The read used up the whole timeout before its fallback could begin.

Fix: After two timeouts it also asks for a byte of the trail. If that ends first, the anchor counts as unreadable. A
bucket that is slow throughout is still waited for.

Cost: Under this fault, `put` took 13 s.

Test: `tests/copies/test_head_from_before_a_collection.py`.
