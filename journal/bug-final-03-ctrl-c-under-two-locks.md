# final-03: Ctrl-C misses a command under two locks

State: open

Found by: the tester of the last fixes, a model.

Showed: Under nested `lock`s with redirected output, Ctrl-C ends neither the command nor the script.

Cause: The inner `lock` is not in the terminal's foreground, so `supervisor/locks.py` takes the signal for a drain.

No fix has been made. Meanwhile: Redirect inside the command.

Test: `test_ctrl_c_ends_a_command_under_two_locks_whose_output_is_redirected`, in `tests/known_issues/`, expected to
fail.
