# gum-01: a backup reports success at a place that was emptied

State: fixed

Found by: the tester `gum`, a model, who looked for the pattern of [opened-01](opened-01-proxys-page-passes-for-an-opening.md).

Showed: A target on MinIO that was emptied under the last swap was left with only `head`, and `backup` succeeded.

Cause: An object that the last listing lacked was asked for by one byte, and any 200 passed for it, a proxy's page too.

Fix: A listing of that very name must show it. Otherwise the backup makes another pass.

Test: `test_a_target_that_is_emptied_under_the_last_swap_is_filled_again`, in `tests/copies/test_overtaken_backups.py`.
