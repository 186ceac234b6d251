# spares-11: in a store that waits, far writers that contend can take longer than promised

State: open

Found by: a tester, a model.

Showed: Ten simulated writers 1.2 s from the bucket took up to 20 round trips, where the guarantees allow 14.5, and 16 of 100
writes were over. At 3 s, 42 of 100 reached their timeout of 30 s. Release 0.2.3 did the same on MinIO, with 17 and 42. A
store that does not wait takes at most 9 trips. With writers up to 0.3 s away, 1 of 100 random fleets was over, by a third.
Nothing was lost.

Cause: A lost race costs three trips in place of two, and the winner's round three in place of one. Losers race several times
before one of them becomes the combiner.

Fix: None yet. Raising the bound on a prompt spare from 2 s to 8 s gained nothing. It needs a combiner to arise after fewer
races.

Test: `test_writers_on_slow_links_keep_their_bound_in_a_store_that_waits`, expected to fail.
