# loss-45: a store recovered from a backup has lost its jobs' output

State: fixed

**Found by** an earlier tester, a model.

**Showed.** The backup held it, and the new place did not.

**Cause.** `head` does not refer to output, and a recovery carried only the records.

**Fix.** It came with format 2. It copies output from every place that it finds.

**Cost.** None known.

**Test.** In `tests/copies/test_job_output.py`, `test_a_recovered_store_has_its_jobs_output`.
