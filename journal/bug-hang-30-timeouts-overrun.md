# hang-30: a timeout is overrun at a silent bucket

State: partly fixed

Found by: the `connector` and `suspects` testers, which are models.

Showed: Under `--timeout 1`, `init`, `join`, `recover` and `move` took 5 s at a silent bucket, and any command took 20 s
at a silent resolver.

Cause: Their first request had a fixed timeout of 5 s, and the process waited for the look-up's thread before it exited.

Fix: That request's timeout is at most the call's. Names are looked up on a thread that nothing waits for.

Still open: With a longer timeout, a try that begins just before the end still runs for its 5 s, since `until_answered`
in `bucket/client.py` does not tell its attempts how much time is left.

Cost: none known.

Test: `tests/bucket/test_short_timeouts.py`, and `test_a_process_ends_while_the_resolver_is_silent` in
`tests/bucket/test_s3_connections.py`. For the rest, `test_join_keeps_its_timeout_at_a_silent_bucket`, in
`tests/known_issues/`, expected to fail.
