# yare-02: a recovery in place that loses to a move strands the old place's checkouts

State: fixed

Found by: the tester `yare`, a model.

Showed: Only the new place was live, as it should be. But `sync` at the old one exited 7 and advised `recover`, which refused
without naming the new URL.

Cause: After the race of race-02, the overtaken recovery left a stop notice, though the end mark had the move's address.

Fix: That mark now replaces the overtaken `head`.

Cost: One GET, if a recovery is overtaken.

Test: `test_checkouts_follow_a_move_to_which_a_recovery_in_place_lost`, in `tests/copies/test_former_places.py`.

Later: A rerun on real processes left the old place with no `head` at all. Its checkouts then advise `recover`, as after any loss of `head`, which refused without naming the new URL.
It now takes that from the end mark, so they can `join` it. The test is in the same file.
