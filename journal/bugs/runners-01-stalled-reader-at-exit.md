# runners-01: a runner that ends drops the output that a stalled reader has yet to take

State: fixed

Found by: the tester `runners`, a model.

Showed: A reader that paused for 12 s got under 20,000 of 300,000 lines, with no mark.

Cause: Since the fix of hang-18, the last flush gave up once the reader counted as stalled.

Fix: It waits until all is written, or the runner is told to stop.

Cost: A runner whose standard error nobody reads ends only at a second signal. Its jobs are saved by then.

Test: `test_a_runner_that_ends_waits_for_a_stalled_reader` in `tests/cli/test_cli_verdicts.py`.

Second fix: A runner that is stopped puts a mark in place of what it drops. On Linux it enlarges a full pipe for that. A
full socket gets none. The test is `test_a_runner_that_is_stopped_marks_what_a_stalled_reader_misses`, in the same file.

Rejected: Giving up at the first signal. The wait is no bug: the manual promises it, it holds no job, and a second
signal ends it.
