# hang-30: a timeout is overrun at a silent bucket

State: fixed

Found by: the `connector` and `suspects` testers, which are models.

Showed: Under `--timeout 1`, `init`, `join`, `recover` and `move` took 5 s at a silent bucket, and 10 s under `--timeout
6`. Any command took 20 s at a silent resolver.

Cause: Their requests had a fixed timeout of 5 s, and the process waited for the look-up's thread before it exited.

Fix: Within `until_answered`, a read or a listing waits no longer than the call has left, or 1 s. Names are looked up on
a thread that nothing waits for.

Cost: None known.

Test: `tests/bucket/test_short_timeouts.py`, and `test_a_process_ends_while_the_resolver_is_silent` in
`tests/bucket/test_s3_connections.py`.
