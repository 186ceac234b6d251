# runners-03: a stop while a finished job's output is uploading makes the job run again

State: partly fixed

Found by: the tester `runners`, a model.

Showed: With 11 MB of output at 2 Mbit/s, a second signal after the job's exit 0 lost its result.

Cause: The upload came first, and used all of the 10 s that an ending runner gives the bucket.

Fix: The upload gets half of that, and then the completion goes without it.

Cost: Output that needs more than those 5 s is cut short in the bucket.

Test: `test_a_runner_that_must_end_saves_the_verdict_before_the_output` in `tests/jobs/test_job_failures.py`.

Second fix: What is left waits in the checkout, and any runner there uploads it (`jobs/output/outbox.py`). The attempt
is stored with `is_output_late`, so readers get a mark until the output's end is in the bucket. The claim says whether
output is shared, so a dead runner's attempt is marked too. `job show` elsewhere looks for late output too, which costs
two requests for each such attempt. The tests are in `tests/jobs/test_job_late_output.py`.

Still open: If no runner starts in that checkout again, as on a throw-away machine, the rest is lost, with a mark. A
runner that must end within 10 s cannot send more than its link takes in that time. The test of this is in
`tests/known_issues/test_open_missing_extras.py`.
