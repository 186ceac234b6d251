# race-02: a recovery in place and a stalled rival both open a store

State: fixed

Found by: the tester `race`, a model.

Showed: A move or `recover --to` closed the old place, and stalled before its end mark. `head` was lost there, and plain
`recover` was run. Both exited 0, and two writers won one key.

Cause: `recover --to` passed a mark with no forwarding address, and a recovery in place took any mark for its own.

Fix: On a recovery's mark, `recover --to` reads `head` again, and refuses unless the place is still closed. Since the fix
of mend-01, a recovery in place stops at any mark but its own.

Cost: One GET, if there is such a mark.

Test: `test_a_recovery_elsewhere_stops_at_the_mark_of_one_in_place` and the last test, in `tests/copies/test_former_places.py`.
