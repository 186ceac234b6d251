# wrong-03: one flipped bit changes a job's output

State: fixed

**Found by:** the `earlier` tester, a model.

**Showed:** `job logs` printed wrong text, and `backup` kept it.

**Cause:** Shared output had no checksum.

**Fix:** Format 2 gives it one, and a read that fails it is tried again.

**Cost:** Part of the change of format.

**Test:** `tests/jobs/test_job_shared_output.py`, `test_no_flipped_bit_passes` and
`test_a_garbled_read_changes_no_text`.
