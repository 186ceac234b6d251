# maple-05: a cancelled write landed before earlier ones of its key

State: fixed

Found by: the tester `maple`, a model, who also gave the fix.

Showed: A second put of a key was cancelled, but saved before the first, so the older value stayed. It took a slow post, and showed in 3 of 4 runs with faults.

Cause: The cancellation reached the combiner before the post with both writes. The write then replaced it in the waiting room, and took its place, ahead of the first.

Fix: A write does not replace its own cancellation. Two runs with faults, whose seeds had shown it, then had no inversion in 2,200 writes, 174 of them cancelled.

Cost: None is known. Such a write is cancelled, as its caller asked.

Test: `test_a_late_post_does_not_undo_a_cancellation`, in `tests/writer/test_line.py`, and the cancellations of `test_line_under_faults.py`.
