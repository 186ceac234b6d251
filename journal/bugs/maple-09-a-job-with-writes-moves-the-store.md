# maple-09: a job with `writes` can move the store

State: fixed

Found by: a tester, a model. It ran the commands that write, from such a job.

Showed: `move` succeeded, though every setting was refused.

Cause: No judge makes a move's round.

Fix: Before it closes a place, `move` asks whether its writer may change the store's home. So does `retire`, which no test runs from a job.

Test: `test_a_job_with_writes_cannot_move_the_store`, in `tests/jobs/test_job_rules.py`.
