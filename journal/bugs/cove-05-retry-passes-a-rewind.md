# cove-05: `jobs.retry` passes a rewind

State: fixed

Found by: a tester, a model.

Showed: A retry had met 503s for 6 s when a rewind cancelled its job. It was then saved, and the job ran without its
record.

Cause: `retry` reads, and then calls another method that is marked `@ordered`. That began a new lineage.

Fix: An inner call of the same task keeps the outer one's lineage, unless a transaction's function makes it.

Cost: None known.

Test: `test_a_retry_does_not_revive_a_job_that_a_rewind_has_cancelled_meanwhile` in `tests/writer/test_call_lineage.py`.
