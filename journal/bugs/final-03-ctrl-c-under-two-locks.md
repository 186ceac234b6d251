# final-03: Ctrl-C misses a command under two locks

State: fixed

Found by: the tester of the last fixes, a model.

Showed: Under nested `lock`s with redirected output, Ctrl-C ends neither the command nor the script.

Cause: The inner `lock` is not in the terminal's foreground, so `supervisor/locks.py` took the signal for a drain.

Fix: Each `lock` tells its command its process group, in `BUCKETLOG_LOCK_GROUPS`. A SIGINT counts as Ctrl-C if any of
those groups has the terminal.

Cost: None.

Test: `test_ctrl_c_ends_the_command_and_the_script_that_called_lock` in `tests/supervisor/test_lock_command.py`.
