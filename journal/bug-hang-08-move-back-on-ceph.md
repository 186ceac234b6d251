# hang-08: move back on Ceph

State: open

Found by: the `operator` tester, a model.

Showed: On Ceph, a move back to a place that was cleared never finishes, and neither place takes writes.

Cause: The place has lost its `traits` but kept its `head`, and `copies/backup.py` does not test the server again, so
`If-Match` is sent with quotes.

No fix has been made. Meanwhile: Move to a new prefix.

Test: `test_a_move_back_to_a_cleared_place_finishes_on_ceph`, in `tests/known_issues/`, expected to fail.
