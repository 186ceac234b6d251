# stalls-02: `job logs -f` gives up in an outage

State: fixed

Found by: a tester, a model.

Showed: It exited, though the job ran on.

Cause: A read that fails for one timeout ends the following.

Fix: While the job was last seen unfinished, a failed read is logged and the job is loaded again. So lost output of an
ended job is still an error.

Test: `tests/jobs/test_followed_output.py`.
