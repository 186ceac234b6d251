# hang-16: traced job

State: fixed

Found by: the `jobs` tester, a model.

Showed: A job under `strace` can stay frozen after an outage.

Cause: A thaw leaves alone what was stopped before the freeze. A process that its tracer held at a system call counted
as such, and then met the freeze's SIGSTOP.

Fix: Only a process that a signal had stopped is left alone.

Cost: A traced process that someone had stopped by a signal is woken too.

Test: `test_a_process_that_its_tracer_held_at_the_freeze_is_woken` in `tests/supervisor/test_frozen_commands.py`.
