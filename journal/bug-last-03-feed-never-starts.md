# last-03: a feed never starts if each read is cut short

State: open

Found by: a tester of the last fixes, a model.

Showed: `watch(after=N)` never starts if every read of it times out sooner than a round trip.

Cause: By reading: the feed begins with a request, which each timeout cancels.

No fix has been made. Meanwhile: Give the first read a longer timeout.

Test: `test_a_feed_starts_although_each_read_is_cut_short`, in `tests/known_issues/`, expected to fail.
