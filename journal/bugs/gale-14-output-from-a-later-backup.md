# gale-14: `--output-from` passes over the later commits of the backup that it names

State: fixed

Found by: the tester `gale`, a model.

Showed: `recover` exited 0 without 20 saved writes that the backup held.

Cause: It checked only that the backup was of this store.

Fix: It refuses if the backup is ahead, and says how to keep those commits.

Test: `tests/copies/test_outdated_recoverers.py`.
