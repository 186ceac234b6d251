# gale-02: a backup lacks the output of a job that is deleted while it runs

State: fixed

Found by: a tester, a model.

Showed: The backup exited 0, and listed the job without its output, so `verify --bucket` failed there.

Cause: It copied one `head`, but copied and pruned output by a later ledger.

Fix: It reads the ledger of the `head` that it copies. If output has gone with its job before it was copied, it goes on
to a newer `head`.

Cost: A checkout that is on demand, or has already passed that `head`, fetches the jobs' records through a scratch one.

Test: `tests/copies/test_job_output.py`.

Later: If a job ended and was deleted during each of four passes, the backup still lacked that output. Trying without end
hung it (holm-06), and deletions cannot be held back, since `job delete` must erase at once. Now the backup warns, and
stores a one-line notice as that output. So `verify --bucket` passes there, and `job logs` says what happened.
