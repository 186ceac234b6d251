# cove-12: a job fails if it prunes its workspace's empty folders, or sets its dates

State: fixed

Found by: the tester `cove`, a model.

Showed: After `find . -type d -empty -delete` a job could not write its result. After a `touch` of every file, one with
no result failed.

Cause: The result's folder was empty, and any change of its date counted as a deleted result.

Fix: It holds a hidden file with the same date. If that has changed too, the folder's date shows nothing.

Later: That hid deleted results, so [dune-07](dune-07-dates-hide-a-deleted-result.md) replaced it with a watch.

Test: `test_a_job_may_prune_empty_folders_and_set_dates` in `tests/cli/test_cli_verdicts.py`.
