# hang-06: a join on a slow link gives up while data arrives

State: fixed

Found by: the `earlier` tester, a model.

Showed: 43 MB at 4 Mbit/s ended with exit 7 after 61 s.

Cause: Only a whole object counted as progress.

Fix: Bytes that arrive count. See [slow is not dead](../false-reads.md#slow-is-not-dead).

Cost: None known.

Test: `test_a_download_that_is_slow_but_moving_outlasts_the_timeout` and
`test_a_slow_download_that_keeps_failing_is_given_up` in `tests/promises/test_false_reads.py`.
