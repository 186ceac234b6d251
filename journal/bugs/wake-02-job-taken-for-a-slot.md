# wake-02: a lost job with an id like a slot's is killed half done

State: fixed

Found by: the tester `wake`, a model.

Showed: The job `j@v1.2` had waited for another, and its runner was paused past a TTL. It could not be finished.

Cause: The fix of job-47 took every id that begins with the job's name and `@` for a slot's.

Fix: It parses the id.

Test: `test_a_lost_job_whose_id_only_looks_like_a_slots_is_still_finished` in `tests/jobs/test_job_overlap.py`.
