# hang-30: a short timeout was overrun

State: fixed

Found by: the `connector` and `suspects` testers, which are models.

Showed: Under `--timeout 1`, `init`, `join`, `recover` and `move` took 5 s at a silent bucket, and any command took 20 s
at a silent resolver.

Cause: Their first request had a fixed timeout of 5 s, and the process waited for the look-up's thread before it exited.

Fix: That request's timeout is at most the call's. Names are looked up on a thread that nothing waits for. A last try
that begins just before a call's timeout may still run for its own few seconds.

Cost: none known.

Test: `tests/bucket/test_short_timeouts.py`, and `test_a_process_ends_while_the_resolver_is_silent` in
`tests/bucket/test_s3_connections.py`.
