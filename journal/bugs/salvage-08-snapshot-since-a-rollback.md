# salvage-08: a checkout that only took a snapshot since a rollback is called diverged

State: fixed

Found by: the tester of the fixes to salvage, a model.

Showed: After `recover`, a checkout that had only taken a snapshot since the rollback exited 10.

Cause: Rounds with no commit were forgiven only at exactly the fork's commit.

Fix: Behind a recovery, a copy may be replaced if the log has the round of its last commit.

Cost: None known.

Test: `test_a_checkout_that_only_took_a_snapshot_since_a_rollback_catches_up`, in `tests/copies/test_rollbacks.py`.
