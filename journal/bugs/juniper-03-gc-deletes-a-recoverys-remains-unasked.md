# juniper-03: `gc --keep-history` deleted a recovery's remains without asking

State: fixed

Found by: the tester `juniper`, a model.

Showed: After `recover --discard`, `gc --keep-history 2s` with no `--yes` deleted the last copy of a discarded commit, and left no commit.

Cause: It asked only if a snapshot would be dropped. After a recovery there is just one, but the shorter time also ends the sparing of older objects.

Fix: `ends_sparing` says so, both to the prompt and to the commit that records a collection.

Cost: The same `gc` asks again until a later snapshot replaces the recovery's, though nothing is left to delete.

Test: `test_gc_asks_before_it_deletes_what_a_recovery_left_behind` in `tests/cli/test_cli_history.py`, and
`test_a_shorter_history_that_gives_up_a_recoverys_remains_leaves_a_commit` in `tests/maintenance/test_collection_reports.py`.
