# keel-01: a backup that runs through a recovery deletes its own history

State: fixed

Found by: a tester, a model.

Showed: The store was lost and recovered while `backup` ran. It exited 0, and had pruned the last copy of the history.

Cause: The target was compared with the store once, and the copying then started again on any newer `head`.

Fix: Each `head` that is copied must have had no recovery since that comparison. Otherwise it exits 10, as a later run
does.

Cost: One more read of `head`.

Test: `test_a_recovery_meanwhile_costs_the_backup_no_history`, in `tests/copies/test_overtaken_backups.py`.
