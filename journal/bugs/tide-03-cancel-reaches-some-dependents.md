# tide-03: a cancel reaches only 2,000 dependents, and a retry runs the rest

State: fixed

Found by: a tester, a model.

Showed: With no runner up, `job cancel` left 2,000 of 4,000 dependents pending. After `job retry` of the dependency
alone, they ran.

Cause: One commit undoes only so many ties, and a rewind undoes none. The rest were left to a runner's chore, which a
retry could overtake.

Fix: The ledger refuses to retry a job while a dependent has yet to be cancelled. `left_ties.py` does the chore's work
after a cancel, and before a retry or a delete.

Cost: A wide cancel takes several commits. If it is cut short, and after a rewind, dependents show as `pending` until a
runner or a retry cancels them. None can start meanwhile.

Test: `test_a_cancel_reaches_every_dependent_with_no_runner_up` and the next, in `tests/jobs/test_job_dependencies.py`.
