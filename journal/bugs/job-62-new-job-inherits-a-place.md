# job-62: a new job takes the place in line of a deleted one

State: fixed

Found by: a tester, a model.

Showed: Under a limit, a job of priority 100 was cancelled and deleted. A new job with its id and priority -100 started
ahead of the others.

Cause: A place was dropped only when it came first, and names its job only by id.

Fix: Cancelling, retrying and deleting a job drop its places. A job that still has one, as after a rewind, is not
pruned.

Cost: Such a commit reads the name's lines once.

Test: `test_a_cancelled_job_gives_up_its_place_in_line`, in `tests/jobs/test_job_limits.py`.
