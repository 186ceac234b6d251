# runners-01: a runner that ends drops the output that a stalled reader has yet to take

State: partly fixed

Found by: the tester `runners`, a model.

Showed: A reader that paused for 12 s got under 20,000 of 300,000 lines, with no mark.

Cause: Since the fix of hang-18, the last flush gave up once the reader counted as stalled.

Fix: It waits until all is written, or the runner is told to stop.

Cost: A runner whose standard error nobody reads ends only at a second signal. Its jobs are saved by then.

Test: `test_a_runner_that_ends_waits_for_a_stalled_reader` in `tests/cli/test_cli_verdicts.py`.

Still open: Such a runner never ends by itself, or at its first signal. Giving up after a bounded wait, with a mark for
what was dropped, was not tried. The test of this is in `tests/known_issues/test_open_endless_waits.py`.
