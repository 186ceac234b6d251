# loch-01: a rewind left a job that had been skipped as it was submitted

State: fixed

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: A job was submitted with records, after a dependency that had failed. Both were retried, and a rewind undid the
records. The job ran all the same. `revert` did not name it either.

Cause: A submission was known only by a pending record, and this one's first record is cancelled.

Fix: `listing.submissions` serves both. A job that is skipped later loses its count of unmet dependencies in that
commit, which tells the two apart in older stores too. A field in the record would not have.

Test: `test_a_job_that_was_skipped_as_it_was_submitted_is_cancelled`, in `tests/jobs/test_job_rewinds.py`.
