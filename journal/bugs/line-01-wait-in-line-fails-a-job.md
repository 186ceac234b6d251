# line-01: a write that waits in line could fail a job in an outage

State: fixed

Found by: the simulation, in plain seeds 280 and 537 at 8c551959. No release has it.

Showed: A job wrote from a task that it had not started, which therefore used the database's line. A rewind was ahead of it. The write raised `Unavailable`
after exactly its timeout, and the job failed. Inside a job a timeout should end only once the runner's renewals prove that the bucket worked for that long.

Cause: Such a task borrows the clocks of its process's jobs, but did so in two places only: a commit, and the body of `transact`. Both took the clocks from the write's fences.

- In seed 280 a transaction waited to reach the front of the line, which comes before both places.
- In seed 537 the process had lost a lease, as a job was cancelled. The write's only fence was then the refusal, which has no clock. So it timed out in line with `Unavailable`, where
  `LeaseLost` would have told its caller to write under the job's own lease.

Fix: A call that writes has one clock from its start to its end, set where the call begins. It is that of the jobs whose work it may be, whatever its fences say.

Later, at 1da556a6, seed 280 failed again: the rewind took 30 s on a working bucket, and the transaction gave up after 14. On a job's clock, a write now waits for as long as
such a call is running, and has its whole timeout afterwards. In seed 150 a far runner's posts expired after the simulation's 2 s, and were sent again only after 5.
A post is now sent again no later than it expires. The first guess there, that the wait for earlier writes had used its time, was wrong.

Test: `test_a_write_that_may_be_a_jobs_waits_in_line_through_an_outage`, in `tests/jobs/test_job_outages.py`. Five of its eight cases failed.
