# loss-10: a runner inside a cancelled job claims another and saves its result

State: fixed

Found by: an earlier tester, a model.

Showed: The inner job's record was saved after the outer job's `job cancel`.

Cause: A runner's claims and results did not carry the leases that it ran under.

Fix: Already fixed for 0.2.0, and confirmed on real processes. `Custody` adds them to both.

Cost: none known.

Test: `test_it_claims_and_saves_nothing_after_a_cancel` in `tests/jobs/test_job_nested_runners.py`.
