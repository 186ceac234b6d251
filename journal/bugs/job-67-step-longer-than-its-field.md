# job-67: `*/90 * * * *` is accepted, and runs every 60 minutes

State: fixed

Found by: a tester, a model, on real processes.

Showed: `apply` took it with no warning.

Cause: In cron, a step starts again with each hour.

Fix: A definition with a step that is longer than its field is refused. A schedule that is already stored goes on as it ran.

Test: `test_a_step_that_is_longer_than_its_field_is_refused`.
