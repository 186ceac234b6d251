# loss-03: a killed command's put lands on top of the next

State: fixed

Found by: the suspects tester, a model.

Showed: A `put` was killed after posting, and landed after the script's next `put` was confirmed.

Cause: A doubt was noted only on the way out, which a killed process never takes.

Fix: Already fixed for 0.2.0, and confirmed on real processes. Each process keeps the ids that it sends in a locked file
under `sending/`, and the next write settles those whose lock is free.

Cost: A small unsynced write before and after each commit.

Test: `test_an_abandoned_write_never_lands_after_its_callers_next` in `tests/promises/test_write_endings.py`.
