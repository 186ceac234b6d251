# handed-03: `env -i` escapes a block's fence unless the holder's `subprocess` starts it

State: open

Found by: a tester, a model.

Showed: A block started `env -i ... bucketlog put` by `os.system`, from a process pool, or from a `Process`. The holder
was paused past its TTL, and the command overwrote the next holder's record. 0.2.0 does the same.

Cause: No ancestor shows the lease. `os.system` exports the variable inside its shell. A worker notes the program in the
holder's marker, but only the markers of a program's parent are read. A spawned `Process` notes nothing.

Fix: None was tried, for lack of time. Reading every block's marker should cover workers and forks.

Test: `tests/known_issues/test_open_handed_on_work_bugs.py`.
