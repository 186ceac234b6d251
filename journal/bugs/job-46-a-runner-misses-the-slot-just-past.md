# job-46: a runner that starts at a slot's time exits without it

State: fixed

Found by: a tester, a model.

Showed: `work --until-idle`, started 0.1 s after each slot's time, exited without submitting it.

Cause: It judged idleness by the earliest that the time could be, which is up to 2 s behind.

Fix: It waits for any slot whose time may have passed when it first became idle. A brief job does not move that moment,
or a slot for every second would keep it for ever.

Cost: A runner that becomes idle in the second before a slot may stay for it.

Test: `test_a_runner_that_starts_just_after_a_slots_time_runs_it`, in `tests/jobs/test_job_throw_away_runners.py`.
