# wraps-02: a runner's only job is timed out when another thread keeps the GIL

State: partly fixed

Found by: a tester, a model.

Showed: A job of 2 s with `timeout = 8` failed, while another thread of its program kept the GIL for 25 s at a TTL of 3 s.

Cause: The stand-in blamed the sole callable after one TTL. It came with the fix to standin-03.

Fix: A sole callable gets the same ten TTLs as any other job. Only then is the runner taken to hang.

Cost: A callable that keeps the GIL is timed out up to ten TTLs late. After those, an innocent one is still timed out: the
GIL's holder cannot be told (job-10), and letting the job go would start it again beside itself.

Test: `test_a_sole_job_is_not_timed_out_for_another_thread_that_keeps_the_gil` in `tests/cli/test_cli_blocked_runners.py`.

Still open: A sound job is timed out if another thread keeps the GIL for ten TTLs. Nothing more was tried. A process for
each callable would end it. The test of this is in `tests/known_issues/test_open_sound_jobs.py`.
