# runners-03: a stop while a finished job's output is uploading makes the job run again

State: partly fixed

Found by: the tester `runners`, a model.

Showed: With 11 MB of output at 2 Mbit/s, a second signal after the job's exit 0 lost its result.

Cause: The upload came first, and used all of the 10 s that an ending runner gives the bucket.

Fix: The upload gets half of that, and then the completion goes without it.

Cost: Output that needs more than those 5 s is cut short in the bucket.

Test: `test_a_runner_that_must_end_saves_the_verdict_before_the_output` in `tests/jobs/test_job_failures.py`.

Still open: A runner that is stopped gives up output that needs over 5 s. Nothing more was tried. The checkout's next
runner could upload what is left. The test of this is in `tests/known_issues/test_open_job_output.py`.
