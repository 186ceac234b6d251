# salvage-08: a checkout that only took a snapshot since a rollback is called diverged

State: open

Found by: the tester of the fixes to salvage, a model.

Showed: After `recover`, a checkout that only took a snapshot since the rollback exits 10.

Cause: `protocol/divergence.py` forgives rounds with no commit only at exactly the fork's commit.

No fix has been made. Meanwhile: `join --set-aside`.

Test: `test_a_checkout_that_only_took_a_snapshot_since_a_rollback_catches_up`, in `tests/known_issues/`, expected to
fail.
