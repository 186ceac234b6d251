# reef-01: a healthy fleet runs a backlog of many priorities slowly

State: fixed

Found by: a tester, a model.

Showed: 600 brief jobs with priorities from 0 to 999 took 1,104 commits, against 639 with one priority.

Cause: The fix of job-41 had the back half of the line wait for the front half, with no sign that anyone was dead. So
its completions carried no next claim.

Fix: No slot waits for one that has joined the line since its job fell due. The same backlog takes 639 commits.

Cost: If a runner dies just after it joins the line in a backlog, later jobs can take the free slots for one patience.
Its job then goes to the next free slot.

Test: `test_a_backlog_of_many_priorities_takes_about_one_commit_a_job` in `tests/jobs/test_job_healthy_fleet.py`.
