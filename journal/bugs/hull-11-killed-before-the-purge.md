# hull-11: a recovery that is killed as it opens the store leaves erased values

State: open

Found by: a tester, a model.

Showed: `recover --to BACKUP` was killed after its swap. The rerun exited 4, and a plain `gc` left the erased value.

Cause: The purge comes last, and nothing records that it is owed.

Fix: None tried yet. The opening round could record it, for the next collection to finish.

Test: `test_a_recovery_that_is_killed_and_run_again_drops_erased_history`, in
`tests/known_issues/test_open_bugs_of_places.py`.
