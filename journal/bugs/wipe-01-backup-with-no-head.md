# wipe-01: a backup whose prefix is emptied as it runs exits 0 with no `head`

State: fixed

Found by: a model, following a lead from reading.

Showed: The store had not changed since its last backup, and the prefix was emptied just after the next began. That sent
every object again and succeeded, but nobody could join it. Any server shows it.

Cause: A backup whose `head` would not change makes no swap, and only the swap noticed that `head` had gone.

Fix: It then reads `head` again. Every backup also stores the place's `traits` again at its end, if they have gone.

Cost: One or two more GETs.

Test: `test_a_backup_with_nothing_new_is_made_again_if_its_prefix_is_emptied`, in `tests/copies/test_cleared_targets.py`.
