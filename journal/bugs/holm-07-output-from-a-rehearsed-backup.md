# holm-07: `--output-from` cannot use a backup in which a recovery was rehearsed

State: fixed

Found by: the tester `holm`, a model.

Showed: It refused, and advised going on from the rehearsal. No release had this.

Cause: The check of gale-14 could not be waived.

Fix: `--discard` waives it, and the report names the commits.

Test: `test_later_commits_in_the_backup_that_is_named_for_output_are_not_passed_over`.
