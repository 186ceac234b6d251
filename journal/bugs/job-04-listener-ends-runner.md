# job-04: a listener's error ends the runner

State: fixed

Found by: the tester `jobs`, a model.

Showed: After a thread job timed out, a put in `on_event` raised `LeaseLost`. The runner exited, and a sound job started
twice.

Cause: An exception in `on_event` was raised from `work`, which stopped all of its jobs.

Fix: It is logged, and the runner goes on. The put was refused because it borrowed the fence of the job that had timed
out, so a listener now borrows none.

Cost: A listener can no longer end its runner by raising. It must call `WorkControl.stop`.

Test: `test_a_listener_that_raises_ends_nothing` in `tests/jobs/test_job_failures.py`, and
`test_a_listener_is_not_fenced_by_a_job_whose_thread_outlasts_its_timeout` in `tests/leases/test_handed_on_work.py`.
