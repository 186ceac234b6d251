# race-01: a forced recovery forgets the places that the store has left

State: fixed

Found by: the tester `race`, a model.

Showed: A store moved, was lost, and was recovered with `--to` and `--force`. After a rollback to before the move, `recover`
started a second live store. The fix of ness-01 caused this. No release had it.

Cause: A forced recovery elsewhere deleted every `left/` record, after a real loss as in a rehearsal.

Fix: It deletes them all only if the survey saw the original live, and otherwise only those of the original's own place.

Test: `test_a_forced_recovery_of_a_lost_store_keeps_its_earlier_places`, in `tests/copies/test_former_places.py`.
