# maple-10: a trigger misses the writes of another job whose id begins like its own job's

State: fixed

Found by: a tester, a model. It read the code, and then showed it in virtual time.

Showed: A shard with the id `reindex@issues/1-2/0-99` wrote under the prefix, and that change was in no job's range. So was one by a triggered job named `reindex@night`.

Cause: The pattern for a job's own ids let the trigger's name be any text.

Fix: A trigger's name holds no slash and no `@`, in the pattern and in `apply`. An id of exactly the form `JOB@NAME/1-2` still counts as a run of `JOB`, and the manual says so.

Test: `test_another_jobs_write_counts_though_its_id_begins_like_an_own`, in `tests/jobs/test_job_triggers.py`.
