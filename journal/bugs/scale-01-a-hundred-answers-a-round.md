# scale-01: in a peak, the combiner answers only a hundred laptops in each round

State: fixed

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at bf21f837.

Showed: A peak's 1,311 writes from laptops were in the log after 1.0 s, but saved after 5.3 at the median. The combiner stored about 200 answers a second for 10 s. No answer was wrong.

Cause: It began uploads only between rounds, and only while fewer than 100 were under way. A peak has two rounds a second. A scale model has too few laptops to reach that limit.

Fix: Up to 2,000 are queued, and each begins when another ends. The gain was not measured at full size.

Test: `test_a_peaks_answers_do_not_wait_for_later_rounds`, in `tests/narrow/test_narrow_writes.py`.
