# spent-01: a job fails because its write hears of a lapse before its runner does

State: fixed

Found by: the simulation, with seed 403 at 1481c297.

Showed: `job spent`. A runner's machine was frozen for 6 s with its clocks standing still, and a watcher closed its job's grant. After
the thaw the job's write raised `LeaseLost`. The runner then got the lease back, and saved the job as `failed`. Nothing wrong was written.

Cause: A refused write waits for the next lease only if its work is suspended, and only the holder suspends it. By its clocks the lease
was still live. The log's refusal reached the write 23 ms before the holder saw the closed grant, so the write took it as final. A
command's writes, which go by the deadline file, had the same gap. The first suspects (the back-off, racing slots, posting) played no part.

Fix: Only the holder says whether a loss ends the work. A write that the log refuses for a grant which can be regained first waits until
the holder has heard, and then goes on or fails as before. It waits at most 5 s, since the holder's loop may be blocked by that very
write. Other leases' refusals do not wait. With the fix, that seed's history is the same up to the refusal, and the job ends as `done`.

Test: `test_a_write_that_learns_of_the_loss_before_its_runner_waits_for_the_next_lease` in `tests/jobs/test_job_outages.py`, and
`test_a_write_that_the_log_refuses_first_waits_for_its_runner_to_hear` in `tests/supervisor/test_frozen_commands.py`.
