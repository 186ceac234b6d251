# hull-08: a move opens a place that was cleared after its copying

State: open

Found by: a tester, a model.

Showed: A former place was cleared of all but `head` just before a move back closed the store. `move` exited 0, and
`join` exited 7.

Cause: Only the first backup checks that what it copied is still there.

Fix: None tried yet. A listing after the opening could send again what has gone, but must not bring back what the live
store has erased.

Test: `test_a_move_back_sends_again_what_was_cleared_meanwhile`, in `tests/known_issues/test_open_bugs_of_places.py`.
