# dune-03: a hung runner keeps an ended command's job if the stand-in cannot save its end

State: fixed

Found by: the tester `dune`, a model.

Showed: A block started the runner's thread, and ended normally. The job was still `running` 23 TTLs after the runner
hung.

Cause: The fix of wake-03 fenced the result by that block's grant, although it had let go. And the renewer started the
stand-in again without end.

Fix: The stand-in follows the leases around the runner as a job's own process does. After three failures with the bucket
up, the job is given up too.

Cost: Such a job runs again elsewhere.

Test: `test_a_hung_runners_result_is_saved_unless_the_block_that_started_it_was_lost` in
`tests/cli/test_cli_blocked_runners.py`.
