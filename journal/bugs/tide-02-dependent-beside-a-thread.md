# tide-02: a job starts beside its cancelled dependency's thread

State: fixed

Found by: a tester, a model.

Showed: A clean-up with `when = "ended"` ran while the thread of the cancelled deploy still did.

Cause: A straggler's mark held back only the same id.

Fix: The mark [holds the job's ties too](../code-that-may-run.md). A dependent that needs it done is still cancelled at
once. `--until-idle` waits for a job that is held so.

Cost: A thread that never ends holds its dependents until its lock is broken.

Test: `test_a_dependent_waits_for_code_that_runs_on` and the next, in `tests/jobs/test_job_overlap.py`.
