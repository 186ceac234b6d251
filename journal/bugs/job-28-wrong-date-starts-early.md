# job-28: a wrong date at the bucket starts jobs early

State: fixed

Found by: the `record` and `suspects` testers, which are models.

Showed: A runner that started while the bucket's date was a day ahead ran delayed jobs and slots hours early. While it
was behind, the retries and delays that the runner set were as much too short.

Cause: `bucket/timekeeping.py` accepted a date that was steady for 30 s, even against both the machine and the log.
`jobs/attempt.py` dated a retry or a result's delay by the bucket alone.

Fix: A new runner that disagrees with the bucket reads the log's times. If they end nearer to its own date, it warns,
and starts work by its own date for half of the difference, up to an hour. While the date is in doubt it counts delays
from the later of the two: see dates-03 and dates-08.

Cost: A runner whose own date is behind, by about as long as the store has been silent, starts slots and delays late for
that long.

Test: `test_a_date_that_is_ahead_of_the_machine_and_the_log_moves_no_delay_or_slot`,
`test_a_runner_whose_own_date_is_behind_follows_the_bucket_in_the_end` (removed in eabd89e0) and
`test_a_new_runners_doubt_of_the_date_moves_no_delay_that_it_sets`, in `tests/jobs/test_job_clocks.py`.

It left a limit in quiet stores, which [job-57](job-57-wrong-date-in-a-quiet-store.md) closed.
