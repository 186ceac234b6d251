# standin-03: a job that keeps the GIL past its timeout starts beside itself

State: fixed

Found by: a tester, a model.

Showed: The stand-in timed out a thread that kept the GIL. When that call returned, a retry started, though the thread
worked on. After a first fix such a job was let go at its timeout, and another runner started it again.

Cause: On waking, the runner withdrew the timeout, and the stand-in took that for the code's end. Timing out each overdue
job under a kept GIL failed innocent ones (standin-04), so that was dropped.

Fix: The stand-in keeps its lock until the code ends. Under a kept GIL it times out only a runner's sole callable, once the
GIL has been kept for ten TTLs (wraps-02) and the job is a TTL overdue. Only time under a lease, or in which it kept the job alone,
counts. What happens among several callables is in job-10.

Cost: As with any thread, a job that has a retry left, or a turn under a limit, stays `running` until its code ends. A
sole callable is also timed out if it is a thread of the program, and no job, that keeps the GIL.

Test: `test_a_retry_still_waits_once_the_blocked_runner_has_woken` and
`test_a_job_that_keeps_the_gil_past_its_timeout_times_out_and_its_retry_waits_for_it`, in
`tests/cli/test_cli_blocked_runners.py`.
