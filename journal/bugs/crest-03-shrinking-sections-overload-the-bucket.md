# crest-03: sections that shrink after a peak overload the bucket

State: fixed

Found by: running the virtual fleet for longer after a peak. See [a large fleet's peak](../a-large-fleets-peak.md#the-size-of-head).

Showed: A minute after a peak, runners read all of `head` again and again, and the bucket refused requests for 10 s or more. No answer was wrong.

Cause: Sections shrink in four or five steps, and each moved the rounds down without notice. A follower then needed up to four requests in a row, and began again from the first if any was refused.

Fix: Where reads are scarce, the rounds stay where they are until an announced move. A refused read of all of `head` is tried again by itself.

Tests: `test_where_reads_are_scarce_the_rounds_move_down_only_after_notice`, in `tests/protocol/test_sections.py`, and `test_a_refused_read_of_all_of_head_does_not_repeat_the_polls_that_led_to_it`, in `tests/replica/test_scarce_reads.py`.
