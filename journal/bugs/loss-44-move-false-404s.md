# loss-44: after false 404s, `move` exits 0 without a job's output

State: fixed

**Found by** an earlier tester, a model.

**Showed.** Four false 404s made it skip the object.

**Cause.** Repeated 404s were taken for its deletion.

**Fix.** It came with format 2. An object is gone only if a listing agrees. With all four faults seen to strike, the
output moves.

**Cost.** None known.

**Test.** In `tests/copies/test_job_output.py`, `test_a_failed_read_of_an_output_never_passes_for_it`.
