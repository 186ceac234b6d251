# lead-08: a schedule loops for ever, or skips slots, where clocks change oddly

State: fixed

Found by: the tester `jobs`, a model.

Showed: In `Pacific/Chatham`, `0 */2 * * *` never gave its next slot at the change of clocks. In `Australia/Lord_Howe`
slots were skipped.

Cause: The cron library steps by whole hours of real time, and assumes that the minute stays the same.

Fix: For a schedule that follows real time, the library is asked about one offset from UTC at a time.

Cost: None known.

Test: `tests/jobs/test_job_real_time.py`.
