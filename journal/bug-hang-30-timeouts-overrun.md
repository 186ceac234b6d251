# hang-30: timeouts overrun

State: open

Found by: the `connector` and `suspects` testers, which are models.

Showed: A short `--timeout` is overrun: `init`, `join`, `recover` and `move` take 5 s at a silent bucket, and any
command waits for a silent resolver.

Cause: Their first request has a least time of its own (`bucket/client.py`), and the process waits for the look-up's
thread before it exits.

No fix has been made. Meanwhile: Wrap the command in `timeout`.

Test: `test_join_keeps_its_timeout_at_a_silent_bucket`,
`test_a_command_ends_at_its_timeout_while_the_resolver_is_silent`, in `tests/known_issues/`, expected to fail.
