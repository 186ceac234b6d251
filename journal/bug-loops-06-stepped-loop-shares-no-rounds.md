# loops-06: the writes of a loop that is run a turn at a time share no rounds

State: open

Found by: a tester of [stopped loops](stopped-loops.md), a model. 0.2.3 does not have it.

Showed: A program began a write in each of 100 turns, 10 ms apart, with 40 ms added to each request. All were saved in
7.2 s, against 1.3 s in 0.2.3, in one run of each. If such a program keeps writing faster than one commit a round, its line
grows until writes raise `Unavailable` at their timeout.

Cause: Each turn is a run of the loop, and Ctrl-C may have come between any two. So each write waits for the one before.

Why it is open: Those that wait could go in one round if the writer kept their order within it, through posts and resends.
It makes no such promise today.

Test: `test_writes_from_different_turns_of_a_stepped_loop_share_rounds`, expected to fail.
