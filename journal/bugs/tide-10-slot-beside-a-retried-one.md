# tide-10: a slot starts beside an older one that was retried

State: fixed

Found by: a tester, a model.

Showed: Under `overlap = "skip"`, new slots started while a retried older one ran.

Cause: The scheduler looked only at the newest slot.

Fix: It also looks at every slot that has a claim, a mark or a place to wait.

Cost: Three short scans for each slot of such a schedule, and two more under a limit.

Test: `test_no_slot_is_submitted_beside_an_older_one_that_was_retried`, in `tests/jobs/test_job_overlap.py`.
