# spell-01: a job's write gives up while commits fail and renewals work

State: fixed

Found by: CI, in the on-demand simulation's seed 184 at 1481c297. It is as old as the job's clock, and nothing on demand is involved.

Showed: "failed by an outage". About a fifth of all requests failed or hung, at random. A job's write, with a timeout of 2 s, raised `Unavailable` after 11.6 s.
Meanwhile its combiners' reads had hung, twice for its attachment, but every renewal of the job's lease was on time.

Cause: A job's timeout runs out once its runner's polls and renewals [prove that the bucket worked](../jobs-through-an-outage.md) for that long. A commit needs other requests too.
So any outage that spared those two failed the job, as one of PUTs of `head` did. That had been seen, in seed 704190 at c3f3903, and was blamed on the checker.

Fix: On a job's clock, a write's timeout starts again if any request of its process failed during it. A denial does not count. The checker is unchanged, and the seed passes at that commit with only this fix.

| Option | Why not |
|---|---|
| Excuse it in the checker | The manual promises that a job's calls outlast an outage. |
| Stop the job's clock at each failure | A runner does not see its commands' failures, and chance failures would hold up every `wait`. |
| Start again without limit | A runner that alone cannot commit would keep its job for ever. So it gets ten timeouts, which leaves [spell-02](spell-02-long-outage-of-commits-alone.md). |

Test: `test_a_jobs_write_waits_for_commits_to_work_though_its_lease_is_renewed`, in `tests/jobs/test_job_outages.py`. All three cases failed.
