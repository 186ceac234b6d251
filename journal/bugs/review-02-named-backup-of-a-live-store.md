# review-02: `recover --output-from` starts a second store beside the one that its backup names

State: fixed

Found by: a model, as it made [loosened tests](../loosened-tests.md#changes-between-040-and-050) strict again.

Showed: The store had moved, and its first place was emptied. A checkout from before the move recovered with a later backup. It was told to add `--discard`, and two places were then live, with no `--force`.

Cause: A recovery onto a backup used to visit the backup's home. With `--output-from` it only compared the commits.

Fix: If commits are left out, it looks at that home, and wherever that leads. It needs `--force` if one is live or cannot be checked.

Test: `test_a_backup_shows_that_the_store_is_live_elsewhere`, in `tests/copies/test_named_backups.py`.
