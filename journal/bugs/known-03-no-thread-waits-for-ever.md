# known-03: a command that can never get a thread waits for ever

State: fixed

Found by: a tester, a model.

Showed: Under a tight `ulimit -d`, `import` hung, where 0.2.0 exited 1.

Cause: The fix of apis-02 had `offload` wait for a thread without end.

Fix: It gives up after 5 s, except in a runner, which would lose a job's result.

Cost: Such a command fails 5 s later than in 0.2.0.

Test: `test_only_a_patient_task_waits_long_for_a_thread` in `tests/test_environment.py`.
