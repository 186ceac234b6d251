# gale-16: a move that is run again misses a mirror that has been removed since

State: fixed

Found by: a tester, a model.

Showed: A mover to another server was killed before it emptied the old mirror, and `mirror remove` ran at the new one.
The move, run again in a checkout from before `mirror set`, exited 0 and left the mirror full.

Cause: Once the handover was shed, the move took the mirrors from the new place's present `head`.

Fix: It takes them from the last `head` that the old place keeps, if that is still there.

Cost: A listing and a read in such a move.

Test: `tests/mirror/test_mirrors_left_behind.py`.
