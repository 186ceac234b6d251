# alder-01: a runner asks for ever what became of its claim

State: fixed

Found by: the simulation, with files, channels, rules and checkouts on demand.

Showed: A claim's outcome was unknown as the bucket lost `head`. After the recovery its runner never ended, though it was draining and the bucket was sound. A completion that had not landed could hang likewise.

Cause: The runner was 0.2 s from the bucket, with a timeout of 2 s. Each `outcome` read `head` up to three times before the old rounds, ran out of time, and began again.

Wrong guess: That upkeep starved two rewinds, whose tasks stood in the same upload throughout. Their processes had been killed, and the simulation keeps such tasks.

Fix: Whoever asks until it knows gives the next try one more timeout, if the bucket answered during the last. In an outage nothing waits longer.

Test: `test_a_far_runner_settles_a_commit_that_takes_over_its_timeout_to_find`, in `tests/jobs/test_job_faults.py`.
