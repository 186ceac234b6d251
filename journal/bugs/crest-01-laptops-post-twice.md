# crest-01: in a large fleet, a narrow laptop posts every write twice

State: fixed

Found by: counting each site's requests for a write in the virtual fleet. See [a large fleet's peak](../a-large-fleets-peak.md#hearing-a-verdict).

Showed: An office laptop's write was saved after 1.3 s, though its round was confirmed after 0.35. Each cost two posts and two answers. No answer was wrong.

Cause: A writer posts again if it has no verdict after 0.4 s, but where reads are scarce it first asked for its answer after 0.7. The second post then put off that ask.

Fix: A write that awaits an answer is not posted again before its second ask.

Test: `test_in_a_large_fleet_it_asks_for_its_answer_before_it_posts_again`, in `tests/narrow/test_narrow_writes.py`.
