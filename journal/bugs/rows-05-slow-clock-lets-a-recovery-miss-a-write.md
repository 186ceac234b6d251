# rows-05: a recovery can miss a saved write of a machine whose clocks run slow

State: open

Found by: a model, by reading the manual. A test then showed it.

Showed: A writer's clocks all but stood still while its spare was held up. A recovery that could not store its end mark
went on without the write, which was then called saved.

Cause: Without the mark, a recovery rests on a [time bound](../waiting-for-spares.md#a-time-bound-in-place-of-the-mark).

Fix: Nothing was tried. It could refuse until the mark is stored, which would block it where that name cannot be written
(closer-01).

Test: `tests/known_issues/test_open_rollbacks.py`.
