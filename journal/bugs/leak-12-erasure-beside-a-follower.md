# leak-12: beside a `follow`, an erased value stays in the checkout for 30 s

State: fixed

Found by: the `leads` tester, a model. A later check by another model found that 0.2.0 had fixed only a part.

Showed: `gc` exited 0 and left the value in SQLite's log. The state file that replaced SQLite had the same fault: the
value stayed in `state/log` for 30 s, once in about 240 erasures.

Cause: A purge left the state file alone if another process was using any old table, or got in the way of the rewrite.
It was tried again 30 s later.

Fix: The state file is purged before the old tables are swept, and its rewrite is repeated until it succeeds. Tables
that an open view reads still stay until it closes.

Cost: While a view holds up a purge, the state file is rewritten at each try, every 30 s.

Test: `test_a_neighbour_does_not_keep_a_purged_value_in_the_state_file` in `tests/local/test_local_processes.py`. It
shows both causes, which were found by reading. Which of them struck on real processes is not known.
