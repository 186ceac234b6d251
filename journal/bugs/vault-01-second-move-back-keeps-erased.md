# vault-01: a second try of a move back makes erased values live

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A move back was killed while it copied. After an erasure and a recovery, the same move exited 0 with no warning,
and the live place held the value. 0.2.2 has this too.

Cause: It looked only at objects from before the store left. The first try had copied later ones, which pruning spares as
what a recovery left behind.

Fix: The move refuses if the place has objects from after the store left and before the recovery. They may be the last copy
of commits that the recovery lacked, so it deletes none.

Cost: One more listing. The operator chooses a new prefix, or deletes them.

Test: `test_a_move_back_is_not_resumed_after_a_recovery`, in
`tests/copies/test_unfinished_copies.py`.
