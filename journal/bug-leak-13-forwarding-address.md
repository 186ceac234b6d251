# leak-13: forwarding address

State: open

Found by: the `suspects` tester, a model.

Showed: After a move, an erased value can stay in the old place's `head`.

Cause: The forwarding address that `copies/move.py` leaves holds the last rounds.

No fix has been made. Meanwhile: Erase it before moving.

Test: `test_an_erasure_reaches_the_head_that_a_move_left_behind`, in `tests/known_issues/`, expected to fail.
