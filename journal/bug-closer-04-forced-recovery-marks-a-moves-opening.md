# closer-04: an interrupted, forced recovery stops the store that a move to another server then opens

State: open

Found by: a tester, a model.

Showed: On MinIO, a `move` to another server was killed in its pause. There `recover --to --force` was killed before its swap.
The move, run again, exited 0, and the first write stopped the store until a `recover`. No saved write was lost. 0.2.2 does
not have this.

Cause: What is left of [again-21](bug-again-21-end-mark-stops-a-finished-move.md). The recovery cannot read the forwarding
address at the old server, so its end mark takes the name of the spare of the move's opening round.

Fix: None was tried, for want of time to test one. The fix to vault-10, which brought it, stays: that bug lost a saved write.

Test: `test_a_forced_recovery_that_is_killed_does_not_stop_the_store_that_a_move_then_opens`, expected to fail.
