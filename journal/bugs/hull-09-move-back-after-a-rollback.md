# hull-09: a move back deletes a history that a rollback cut off

State: fixed

Found by: a tester, a model.

Showed: The store moved away and back, was rolled back, went on and collected. A move to the other place then deleted
the last copy of a saved write.

Cause: Unless there had been a recovery (loss-91), a lower round in the forwarding address passed for proof.

Fix: The place's last `head` must be proven to be in the store's log, as a backup's must. A place whose kept `head` has
been deleted counts as cleared. Asking this after a recovery too refused moves that delete nothing.

Cost: A listing and a read before a move back, and exit 10 without proof.

Test: `test_no_move_goes_over_a_history_that_a_rollback_cut_off`, in `tests/copies/test_departures.py`.
