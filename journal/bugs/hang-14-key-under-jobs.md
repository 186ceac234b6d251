# hang-14: a failed `expect` on a user's key under `jobs/hold/` is retried for ever

State: fixed

Found by: the `earlier` tester, a model.

Showed: A commit that also submitted a job never ended, whatever its timeout.

Cause: A user's key can be shown just as one of the ledger's is, so the conflict was taken for a race over a hold.

Fix: A key that the caller's own rules name is never taken for a hold.

Cost: None known.

Test: `test_a_users_key_is_never_taken_for_a_hold` in `tests/jobs/test_job_order.py`.
