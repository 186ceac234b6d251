# hang-16: traced job

State: open

Found by: the `jobs` tester, a model.

Showed: A job under `strace` can stay frozen after an outage.

Cause: Not confirmed. The watchdog's signal to go on seems to race with the tracer, which passes the stop on later
(`supervisor/watchdog/family.py`).

No fix has been made. Meanwhile: Cancel and retry it.

Test: `test_a_traced_job_goes_on_after_an_outage`, in `tests/known_issues/`, expected to fail.
