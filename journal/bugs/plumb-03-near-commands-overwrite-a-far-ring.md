# plumb-03: near commands overwrite a far writer's ring several times in a row

State: open

Found by: the test of [tail-01](tail-01-far-writer-loses-before-it-posts.md), once a change of joins had shifted its random numbers.

Showed: Beside two loops of near commands, a writer 200 ms away took 3.1 s for its first write, where the test allowed 3. The promise there is 5.4 s.
These are ten writes for each of 40 seeds, in virtual time:

| | p50 | p90 | p99 | Longest | Seeds with a write over 3 s | Seeds with a median over 1.5 s |
|---|---|---|---|---|---|---|
| Before joins changed, at d1506d89 | 1.03 s | 1.91 s | 2.77 s | 2.93 s | 0 | 2 |
| After, at 5646a9e5 | 1.03 s | 1.95 s | 2.90 s | 3.76 s | 2 | 0 |

So these runs show no change. The first guess was that one slow request was to blame, which the traces of both seeds disproved.

Cause: No command stays to combine, and racers hear only the last ring. A near command that has lost twice rings too, often before a winner has taken the far post along.
The far writer learns of that only after a lost swap and a read, so each such loss costs it 0.8 s. Its first write also loses a swap before it posts.

Fix: None yet. Racers could list the inbox whenever the bell has changed, which would cost each such command a request.

Test: `test_near_commands_keep_no_far_write_waiting_for_three_seconds` in `tests/known_issues/test_open_delays.py`. It has the old test's seed, workload and limit.
