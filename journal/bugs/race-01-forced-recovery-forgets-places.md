# race-01: a forced recovery forgets the places that the store has left

State: open

Found by: the tester `race`, a model.

Showed: A store moved, was lost, and was recovered with `--to` and `--force`. After a rollback to before the move, `recover`
started a second live store. The fix of ness-01 caused this. No release had it.

Cause: A forced recovery elsewhere deleted every `left/` record, after a real loss as in a rehearsal.

To do: Deleting them all only if the survey saw the original live, and otherwise only those of the original's own place.
With that change the test and the tester's case pass, but it has had no wider run.

Test: In `tests/known_issues/test_open_second_stores.py`.
