# job-36: a delay of 3 s ends after 2.2 s

State: fixed

Found by: the tester `jobs`, a model.

Showed: Short scripts that submitted late in a second had their jobs start up to 0.9 s early, and a retry on another
runner up to 2 s early.

Cause: A delay was counted from the earliest that the bucket's clock could be. Its dates are whole seconds, rounded
either way, so it can be 2 s later.

Fix: A submission's delay and a retry's backoff are counted from the latest.

Cost: A delayed job or a retry starts about 2 s late: after 4.8 to 5.1 s for a delay of 3 s. A `backoff` of 0 still
waits for nothing.

Test: `test_a_delay_counts_from_the_call_although_the_submitters_date_was_rounded_down` in
`tests/jobs/test_job_starts.py`, and `test_a_backoff_is_not_cut_short_by_the_rounding_of_dates` in
`tests/jobs/test_job_clocks.py`.
