# apis-02: a runner at its limit of threads fails jobs that never ran

State: fixed

Found by: a tester, a model.

Showed: Under `ulimit -u`, 12 of 24 callables ended as `failed`, and 5 of 24 commands as `lost`, with none of their code
run.

Cause: The error of starting a callable's thread was taken for the job's own. For a command, the same error from
`offload` replaced `CannotStart`.

Fix: A callable with no thread is handed back unstarted. `offload` waits for a thread, and warns after 5 s.

Cost: A runner that can never start a thread waits, where it used to raise `RuntimeError`.

Later: This fix brought known-03.

Test: `test_a_runner_that_has_no_thread_for_a_callable_leaves_the_job_to_others` in `tests/jobs/test_job_children.py`.
