# hull-08: a move opens a place that was cleared after its copying

State: fixed

Found by: a tester, a model.

Showed: A former place was cleared of all but `head` just before a move back closed the store. `move` exited 0, and
`join` exited 7.

Cause: Only the first backup checks that what it copied is still there.

Fix: The move lists its target while writes are paused, and again once that is open. Each time it sends again what has
gone and is still needed: at first by the last `head`, and then by the live one, so nothing erased comes back. If it
cannot, it exits 1 and says to keep the old place.

Cost: One listing of `lineages/` during the pause, beside its other requests, and two listings after it.

Test: `tests/copies/test_cleared_targets.py`.
