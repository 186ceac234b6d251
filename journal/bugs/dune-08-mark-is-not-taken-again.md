# dune-08: after a pause, code that was timed out from outside is not counted

State: fixed

Found by: the tester `dune`, a model.

Showed: A runner was paused for over a TTL, and went on. A job that was submitted later ran beside its code, under
`limit = 1`.

Cause: Since the fix of cove-03, the stand-in ended with the pause.

Fix: It stays, and takes the mark and the job's permit again. What started during the pause still overlaps (standin-02).

Test: `test_a_job_that_was_timed_out_from_outside_is_marked_again_after_a_pause` in
`tests/cli/test_cli_blocked_runners.py`.
