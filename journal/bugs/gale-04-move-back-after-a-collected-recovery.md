# gale-04: after a recovery has left the history, a move back deletes a rolled-back history

State: fixed

Found by: a tester, a model.

Showed: hull-09's steps, with a recovery and then a collection before the last move. That exited 0, and deleted the last
copy of a saved write.

Cause: After any recovery the move asked for no proof, trusting pruning to spare what the recovery had left behind.
Pruning does so only for the length of the history.

Fix: The move asks the collector's own rule whether the place is spared. If not, the store must have a record of leaving
that very `head`, or its log must prove it.

Cost: Exit 10 without proof, as at a place that 0.3.0 left if the trail has been lost since.

Test: `test_no_move_goes_over_a_history_that_a_rollback_cut_off`, in `tests/copies/test_departures.py`.
