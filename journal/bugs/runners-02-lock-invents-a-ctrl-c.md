# runners-02: at a terminal, `lock` acts on a Ctrl-C that nobody pressed, or that was not for it

State: fixed

Found by: the tester `runners`, a model.

Showed: `kill -INT` of one command ended the caller and another lock's command. A command's `exit 130` became a death by
SIGINT. Ctrl-C ended a script's `lock ... &`.

Cause: The fix of job-34 asked only whether `lock` was in the foreground.

Fix: `lock` signals its group only if the command had the terminal, and dies of SIGINT only after a Ctrl-C. If it began
with SIGINT ignored, it treats that signal as it does away from a terminal.

Cost: As in a shell, `kill -INT` of a command that has the terminal cannot be told from Ctrl-C.

Test: `test_a_status_of_130_without_ctrl_c_is_only_returned` and the one after it, in
`tests/supervisor/test_lock_command.py`.
