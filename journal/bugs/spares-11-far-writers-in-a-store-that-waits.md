# spares-11: in a store that waits, far writers that contend can take longer than promised

State: partly fixed

Found by: a tester, a model.

Showed: Ten simulated writers 1.2 s from the bucket took up to 20 round trips, where the guarantees allow 14.5, and 16 of 100
writes were over. At 3 s, 42 of 100 reached their timeout of 30 s. Release 0.2.3 did the same on MinIO, with 17 and 42. A
store that does not wait takes at most 9 trips. With writers up to 0.3 s away, 1 of 100 random fleets was over, by a third.
Nothing was lost.

Cause: A lost race costs three trips in place of two, and the winner's round three in place of one. So the winner wins again. It
read the bell only if the last round was under 3 s old, which its own never was, and kept the others out for as long as it wrote.
At 3 s from the bucket, a store that does not wait did the same.

Fix: That limit now grows with the writer's latency. And in a store that waits, a winner lists the inbox beside the swap
that makes it the combiner. Below, simulated writers make five writes each, over eight seeds. Each cell has the median and the
longest wait in seconds, and how many writes were over the bound.

| Writers | Bound | Before | With the longer limit | Also with the listing |
|---|---|---|---|---|
| 10 at 0.7 s | 12.1 | 3.5, 11, none | 3.5, 11, none | 4.0, 10, none |
| 3 at 1.2 s | 18.1 | 3.8, 45, 16 of 120 | 7.3, 21, 6 | 7.4, 17, none |
| 10 at 1.2 s | 18.1 | 7.5, 37, 72 of 400 | 7.5, 24, 60 | 7.5, 21, 3 |
| 10 at 3 s | 39.7 | 9.2, timed out at 200, 131 of 400 | 27, 77, 85 | 25, 64, 106 |
| 10 at 3 s, with no wait | 39.7 | 3.1, 162, 73 of 400 | 13, 35, none | The same |

Medians rise because a writer that had the log to itself now shares it. A first version added three trips to the limit for everyone.
That changed the course of a near crowd, for no gain, so the limit is now the same as before up to 0.5 s. Raising the bound on a
prompt spare from 2 s to 8 s gained nothing.

After those, the others were still served only in the winner's fourth round. Now a writer whose requests take over 0.3 s also lists the inbox
beside each swap in a busy log. So its next round serves them all. And a combiner stands for at least
seven of its own trips: at 3 s it used to retire before its writers could post again.

| The longest wait, and the writes over the bound | Bound | Before: on Amazon S3; elsewhere | After |
|---|---|---|---|
| 3 writers at 1.2 s | 18.1 | 19.5, 1; 20.2, 1 | 15.0, none; 16.4, none |
| 10 at 1.2 s | 18.1 | 20.1, 4; 20.7, 8 | 15.4, none; 16.6, none |
| 10 at 3 s | 39.7 | 62, 70; 55, 81 | 42, 1; 45, 25 |

Still open: links of 2 s and more. A spare that comes over 2 s after its swap needs another read of `head`, so a round takes three trips, and
the bound has room for three. A fourth is needed whenever the winner changes. With the link slow from the start, ten writers at 2 s took up to 33 s
against 27.7, and at 3 s up to 60. The next swap could overlap that third trip, which has not been tried.

Cost: a listing for each round of a lone writer on such a link, while it writes without a rest.

Test: `test_writers_on_slow_links_keep_their_bound_in_a_store_that_waits` and
`test_a_far_writer_that_keeps_winning_lets_the_others_through`, in `tests/writer/test_slow_links.py`. The rest is
`test_writers_on_the_slowest_links_keep_their_bound_in_a_store_that_waits`, expected to fail.
