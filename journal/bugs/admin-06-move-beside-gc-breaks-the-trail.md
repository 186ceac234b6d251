# admin-06: a `gc` that overlaps a `move` leaves a hole in the trail

State: partly fixed

Found by: a tester, a model.

Showed: Both exited 0. Every later `backup` to the usual place exited 10.

Cause: The collector extended the trail at the old place after the move had copied it, and committed its floor at the
new one.

Fix: A collector that has followed a move extends the trail again.

Cost: If it is killed between its floor and that, the hole stays.

Test: `test_a_collection_that_follows_a_move_leaves_no_hole_in_the_trail`, in
`tests/maintenance/test_erasure_beside_others.py`.

Still open: After such a kill, later backups to the usual place exit 10. Extending the trail at the new place before the
floor is committed there was not tried. The test of this is in `tests/known_issues/test_open_stopped_upkeep.py`.
