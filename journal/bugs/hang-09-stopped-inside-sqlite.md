# hang-09: a process that is stopped inside SQLite blocks its checkout

State: fixed

Found by: the `earlier` and `suspects` testers, all models.

Showed: Other commands failed on its lock, and a job that was frozen there never went on.

Cause: SQLite's locks are held across many system calls.

Fix: The state is one file of appended entries, with no lock. See [the local copy](../local-copy.md#a-tail-with-no-lock).

Cost: The first command converts the checkout.

Test: `test_a_stop_at_any_line_holds_nobody_up_and_loses_nothing` in `tests/local/test_state_file.py`;
`test_a_stopped_process_never_blocks_a_write` in `tests/local/test_local_processes.py`. The testers' cases aim at
SQLite's locks, so they now prove nothing. In their place a busy writer was stopped 33 times, and a command that was
opening the checkout 32 times. Every get and put beside them succeeded within 1 s.
