# hang-39: `follow` exits at every start if its local log is damaged

State: fixed

Found by: a tester, a model.

Showed: With one wrong bit in `state/log`, it exited with 1 each time.

Cause: It read its position outside the repair.

Fix: It reads it as other commands do.

Test: `test_follow_repairs_a_damaged_log_as_it_starts` in `tests/cli/test_cli_services.py`.
