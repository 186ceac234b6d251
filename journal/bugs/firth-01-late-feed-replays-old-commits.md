# firth-01: a feed that starts late replays old commits, or raises `HistoryGone`

State: fixed

Found by: a tester, a model.

Showed: With 1.3 s of latency, `watch` printed five commits that a machine whose date was ahead had made 10 s before.
Soon after a recovery, it exited 1.

Cause: The second fix of streams-05 used expiry's dates, which take the later of two clocks, and cannot date a recovery.

Fix: It goes by the log's own times, as `--at` does, less a second.

Cost: None known.

Test: `test_a_feed_that_starts_late_gives_no_old_commit` in `tests/api/test_feed_starts.py`.
