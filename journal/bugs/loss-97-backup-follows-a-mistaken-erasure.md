# loss-97: an unattended `backup` deletes the last copy of records that were just erased

State: fixed

Found by: a review of 0.4.0, by a model.

Showed: 1,000 records were deleted and erased. The next `backup` exited 0, and no copy of them was left.

Cause: A backup pruned whatever its store no longer kept.

Fix: It [keeps that history](../unattended-commands.md) until `--follow-erasures`, or until the store's setting lets it go.

Test: `tests/copies/test_earlier_histories.py`.
