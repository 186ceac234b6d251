# job-34: Ctrl-C under lock

State: open

Found by: the `field` tester, a model.

Showed: Ctrl-C under `lock` does not end the calling script, and misses a command whose output is redirected.

Cause: `supervisor/commands.py` lends the terminal only if input and output are both on it, so the script's shell never
gets the signal. `lock` then exits 130, where a shell expects it to die of the signal.

No fix has been made. Meanwhile: Use `set -e`, and redirect inside the command.

Test: `test_ctrl_c_under_lock_ends_the_calling_script`, in `tests/known_issues/`, expected to fail.
