# again-21: a `recover --to` that was refused or killed stops the store that a move then opens

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, `recover --to` ran during a move's pause, and the move opened the place first. The next write stopped
the store. No release has this.

Cause: The fix for vault-10 stores an end mark before the recovery's swap. Here it had the name of the spare of the move's
opening round.

Fix: If a forwarding address leads to the place from the local copy's round, the recovery only looks for a late round
before its swap, and stores the mark after it.

Cost: There a write is not shut out if the move opens, the write is saved and `head` is lost, all between that look and
the swap. A forced recovery that cannot see the forwarding address still stores the mark first:
[closer-04](closer-04-forced-recovery-marks-a-moves-opening.md).

Test: `test_a_recovery_that_loses_to_a_move_does_not_stop_the_store`, in `tests/copies/test_late_spares.py`.
