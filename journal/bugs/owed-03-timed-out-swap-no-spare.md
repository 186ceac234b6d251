# owed-03: a swap whose reply hangs gets no spare on Amazon S3

State: fixed

Found by: a tester, a model.

Showed: `put` reported its commit after 2 s, and its process stayed open on a sound bucket. With `head` and that checkout
lost, `recover` lacked the write.

Cause: The `head` was remembered only when its swap timed out. The process's own poll had shown the round by then, and
nothing showed it again.

Fix: It is remembered before the request leaves.

Cost: None known.

Test: `test_on_s3_a_round_that_a_poll_shows_before_its_swap_times_out_has_a_spare`, in `tests/replica/test_spares.py`.
