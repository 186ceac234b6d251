# plumb-04: two tests of writers' waits fail by their seed, and are then run without scatter

State: fixed

Found by: a review of 4efd475a, which gave each request its median latency after both tests had failed.

Showed: The test of a stopped neighbour allowed 0.5 s. It missed that on 35 of 100 seeds at d1506d89, and on 40 at 5646a9e5, with a mean of 0.49 s at both.
The far writer's test missed on 2 of 40 at both.

Cause: The first limit was wrong. The design waits 0.3 s for the neighbour, and may then be in a pause of up to 0.105 s. A read, a swap and a spare follow, which take 0.145 s at their medians.
Three traces showed nothing else. The second test had met a real tail, [plumb-03](plumb-03-near-commands-overwrite-a-far-ring.md), which the medians hid.

Fix: Both have scatter again, and seed 0. The first allows 0.405 s beyond those three requests' own latencies, and only one swap. It runs 20 seeds, and passed 200.
The second pools five seeds. It requires a post before any swap in each write but a process's first, a median under 1.2 s, the promise, and at most one write in 50 over 3 s. It passed eight such pools.

| Planted bug | At medians | With scatter |
|---|---|---|
| The neighbour's claim never lapses, or lasts 0.4 s | Caught | Caught |
| It lasts 0.33 s | 1 seed of 4 | 4 of 20 |
| The pause after a lost race is doubled | 2 of 4 | 4 of 20 |
| A far writer loses before it posts, as in tail-01 | Caught | Caught |
| Near commands ring after their first loss | Missed | Caught |
| A far writer does not ring again when it is passed by | 1 of 3 | Missed |

For the last row, the far writer's test is kept at medians too.

Test: `test_a_neighbour_that_is_stopped_in_a_race_keeps_nobody_waiting` in `tests/writer/test_crowds.py`, and `test_a_far_writer_beside_near_commands_that_each_write_once_and_end` in `tests/writer/test_starvation.py`.
