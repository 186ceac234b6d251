# alder-03: a far laptop's writer crashes when its combiner is overdue

State: fixed

Found by: the simulation, with files, channels and rules.

Showed: The task that drives a narrow checkout's writes ended with `IndexError`.

Cause: A far writer whose combiner is overdue is told to read `head` for a claim, in place of a wait. A narrow one drops that read, and took whatever was left for a wait.

Fix: With no wait, it takes its next step at once.

Test: `test_a_far_one_goes_on_writing_once_its_combiner_is_overdue`, in `tests/narrow/test_narrow_writes.py`.
