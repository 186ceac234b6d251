# closer-04: an interrupted, forced recovery stops the store that a move to another server then opens

State: fixed

Found by: a tester, a model.

Showed: On MinIO, a `move` to another server was killed in its pause. There `recover --to --force` was killed before its swap.
The move, run again, exited 0, and the first write stopped the store until a `recover`. No saved write was lost. 0.2.2 does
not have this.

Cause: What is left of [again-21](again-21-end-mark-stops-a-finished-move.md). The recovery cannot read the forwarding
address at the old server, so its end mark takes the name of the spare of the move's opening round.

Fix: A [time bound](../waiting-for-spares.md#a-time-bound-in-place-of-the-mark) replaced the mark before a recovery's swap.

Test: `test_a_forced_recovery_in_a_moves_copy_does_not_stop_the_store_that_the_move_then_opens`, in `tests/copies/test_late_spares.py`.
