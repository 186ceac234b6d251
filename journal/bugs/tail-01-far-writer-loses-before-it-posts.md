# tail-01: a far writer loses a race before each post

State: fixed

Found by: a seeded test, once an unrelated change had shifted its random numbers.

Showed: Beside near commands that each write once, a writer 200 ms away took 2.27 s, where the test allows 2. The first guess was
that the change had slowed it. But 0.2.3 has the same tail, and had passed by its seed.

Cause: No command stays to combine, so the far writer raced. It posted only after losing, which wasted 0.5 to 0.8 s, and near
writers could then overwrite its ring.

Fix: A far writer that lost its last swap, and finds that another has just written, posts beside its swap. That costs two PUTs
if it wins. On the simulated bucket, with ten writes for each of 30 seeds:

| A far writer posts | p50 | p90 | Over 2 s |
|---|---|---|---|
| After losing, in 0.2.3 | 1.34 s | 1.65 s | 4 |
| The same, after that change | 1.33 s | 1.64 s | 6 |
| At once, if another has just written | 0.78 s | 1.11 s | 3 |
| **The same, if it also lost its last swap** | 0.80 s | 1.36 s | 2, both a process's first write |

The third was passed over without timing its cost. A far script's commands would take each other for rivals, and a post could take
the one warm connection from a swap that was going to win. All stay within the bound of the guarantees.

Test: `test_a_far_writer_beside_near_commands_that_each_write_once_and_end`, in `tests/writer/test_starvation.py`.
