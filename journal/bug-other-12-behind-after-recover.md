# other-12: behind after recover

State: open

Found by: the `suspects` and `operator` testers, which are models.

Showed: After `recover`, a checkout that was only behind can be refused as diverged.

Cause: `resets/recovery.py` keeps only the part of the trail and the lineages that the recovering checkout can show.

No fix has been made. Meanwhile: `export --offline`, then `join --set-aside`.

Test: `test_a_checkout_that_slept_through_a_rewind_catches_up_after_a_recovery`,
`test_a_checkout_that_is_behind_a_rollback_catches_up_after_a_recovery`, in `tests/known_issues/`, expected to fail.
