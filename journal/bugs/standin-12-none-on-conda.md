# standin-12: a runner on conda-forge's Python has no stand-in

State: fixed

Found by: a developer, a model, from a comment in the watchdog.

Showed: On conda-forge's Python 3.12, a sole callable that kept the GIL past the TTL started again.

Cause: That Python's `posix_spawn` cannot start a session. Its `NotImplementedError` is a `RuntimeError`, which was taken
for a passing lack of threads.

Fix: There the stand-in gets a process group of its own instead.

Cost: None.

Test: `test_a_call_that_keeps_the_gil_costs_no_job` in `tests/cli/test_cli_blocked_runners.py`.
