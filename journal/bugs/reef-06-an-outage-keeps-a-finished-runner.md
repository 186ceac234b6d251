# reef-06: an outage keeps a finished runner for minutes

State: fixed

Found by: a tester, a model.

Showed: With its job saved, `work --max-jobs 1` stayed for 90 s at a TTL of 30, and for 63 s for a due slot.

Cause: Its last duties waited out their whole limits, though they could not be done without the bucket.

Fix: After a TTL it watches a lease only while the bucket answers within 5 s. It leaves a chore once its polls show an
outage and it has had no news for 5 s.

Cost: After such an outage, the next runner begins the wait afresh.

Test: `test_an_outage_does_not_keep_a_runner_that_has_finished` in `tests/jobs/test_job_throw_away_runners.py`.
