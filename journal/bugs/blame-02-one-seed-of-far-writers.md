# blame-02: the test of far writers fails by its seed

State: fixed

Found by: a run of the tests, after [the changes for crowds](../a-crowd-on-a-full-host.md).

Showed: Three far writers joined eight near ones, whose median wait rose 1.23 times. The limit was 1.2.

Cause: The test judged one seed, with about 150 writes on each side. These are that ratio over seeds 0 to 15, in virtual time:

| | Mean | Standard deviation | Worst |
|---|---|---|---|
| Before those changes, at 58e8a8a1 | 1.080 | 0.028 | 1.13 |
| After them | 1.088 | 0.052 | 1.23, which is seed 0 |
| After them, if the three that join are near | 1.072 | 0.045 | 1.16 |

So the means do not differ, and most of the rise is the added load, wherever it comes from. The spread is wider, which is unexplained.

Fix: The product is unchanged. The test pools six seeds, seed 0 among them, and its limit is 1.15. Pooling three under the old limit came first, and was less strict.

Test: `test_near_writers_are_hardly_slowed_when_far_ones_join` in `tests/writer/test_starvation.py`.
