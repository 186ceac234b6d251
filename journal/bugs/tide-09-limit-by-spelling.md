# tide-09: `limit_by` takes 1 and 1.0 for different groups

State: fixed

Found by: the tester `tide`, a model.

Showed: Two such jobs ran at once under `limit = 1`.

Cause: `Limit.gate` hashes the value's spelling.

Fix: Whole numbers are hashed as integers, at any depth. Waiting jobs move to the new group as they do after a change of
`limit_by`.

Cost: A job that 0.3.0 started with a value such as 1.0 is counted in its old group, so it can overlap one that a later
release starts.

Test: `test_a_limit_takes_equal_numbers_for_one_group` in `tests/jobs/test_job_overlap.py`.
