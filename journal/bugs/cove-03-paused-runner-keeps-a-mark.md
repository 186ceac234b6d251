# cove-03: a paused runner keeps a timed-out job's turn from the fleet

State: fixed

Found by: the tester `cove`, a model.

Showed: The stand-in had timed out a job, and its runner then got SIGSTOP. The retry and the whole `limit` were still
held back 11 TTLs later.

Cause: The stand-in renewed its mark without asking whether the runner was running.

Fix: It lets go once the runner has been paused for a TTL.

Cost: A runner that is continued after that has code which runs beside the retry, as after any lost lease (standin-02).

Test: `test_a_job_that_was_timed_out_from_outside_keeps_no_turn_for_a_paused_or_dead_runner` in
`tests/cli/test_cli_blocked_runners.py`.
