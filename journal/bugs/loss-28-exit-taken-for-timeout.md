# loss-28: a job that exited 0 in time is recorded as timed out, and runs again

State: fixed

Found by: the tester `jobs`, a model.

Showed: A job with `timeout = 8` exited 0 after 1 s while its runner was paused for 10 s. Its result was dropped and it
started twice.

Cause: The runner judged by the order in which it noticed things. A stop discarded an unseen success in the same way,
and so did a cancelled `work` whose completion was on its way.

Fix: The keeper reaps before it obeys an order to end, and reports whether the command was still there
(`Exit.was_told_to_end`). Code that ended by itself has `Ending.is_own`, and then no timeout or stop changes its
verdict, even if the lease has lapsed meanwhile. A cancelled runner tries to save that verdict, not `stopped`.

Cost: A job that overruns while its runner is paused, and exits before anyone tells it to stop, is judged by its exit.

Test: `tests/jobs/test_job_verdicts.py`; `test_a_stop_does_not_undo_an_exit_that_the_runner_has_yet_to_see` in
`tests/cli/test_cli_verdicts.py`; `test_a_result_is_saved_although_the_runner_is_cancelled_meanwhile` in
`tests/jobs/test_job_failures.py`.
