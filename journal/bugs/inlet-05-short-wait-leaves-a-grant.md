# inlet-05: under heavy throttling, `lock -w 1` gives up on a free lease and leaves its grant open

State: fixed

Found by: the tester `inlet`, a model.

Showed: With 60% of requests refused, 14 of 77 commands exited 7, and 11 grants stayed open. Before the fix of
stalls-01, none did.

Cause: From reading, that fix cancels the grant's commit at the end of the wait, though it may have landed.

Fix: The limit is lifted while a grant is being committed. It still ends a wait whose reads have all failed for 3 s, which
leaves nothing open.

Cost: An outage that begins during the grant's commit holds the call past its wait, as it did in 0.3.0.

Test: `test_a_short_wait_does_not_abandon_a_grant_that_it_has_sent` in `tests/api/test_time_limits.py`.
