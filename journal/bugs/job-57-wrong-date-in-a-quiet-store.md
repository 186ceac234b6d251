# job-57: in a quiet store, one wrong date started a delayed job early

State: fixed

Found by: a tester, a model.

Showed: After 65 s of silence, with the bucket's date two minutes ahead, a job with a delay of 200 s started at 96 s.

Cause: `Timekeeper.note_log` took an old log for proof that the bucket was right. It also believed the bucket after half
of the difference, and at once if that was under a minute.

Fix: A new runner whose date is behind the bucket's goes by its own for an hour, unless the log has passed that date.
Removing only the bound on the log's age would have started the job at 125 s.

Cost: A runner whose own date is behind, in a store that has been quiet, starts slots and delays late by its error
during its first hour. It warns of that.

Test: `test_a_date_that_is_ahead_shortens_no_delay_in_a_quiet_store` in `tests/jobs/test_job_clocks.py`.
