# cove-06: a lost job whose id is a timestamp is killed half done

State: fixed

Found by: the tester `cove`, a model.

Showed: It had waited for another job, and its runner was paused past a TTL. 0.3.0 finished it.

Cause: The fix of wake-02 parsed the id, but did not require the job's name before the time.

Fix: It does.

Test: `test_only_an_id_with_its_jobs_name_is_a_slots`.
