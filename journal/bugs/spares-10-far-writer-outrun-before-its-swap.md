# spares-10: a far writer that is outrun while it checks a spare never posts

State: fixed

Found by: a tester, a model.

Showed: In a store that waits, beside near commands that each write once, the slowest of 12 writes took 7 to 14 s from 0.3 s
away, and 18 to 28 s from 1 s away. These are simulated times, over four seeds.

Cause: Checking the last round's spare takes a trip, during which a poll brought a newer `head`. The writer began again
without a swap, so it counted no loss, and only a loser posts.

Fix: Being outrun counts as a loss. The same writes took 1.7 to 2.1 s, and 4.6 to 8.6 s.

Cost: None known.

Test: `test_a_far_writer_that_is_outrun_while_it_checks_a_spare_is_not_starved`, in
`tests/replica/test_waiting_for_spares.py`.
