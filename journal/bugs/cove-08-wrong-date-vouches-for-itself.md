# cove-08: the bucket's wrong date starts a delayed job early, once it has dated some commits

State: fixed

Found by: the tester `cove`, a model.

Showed: With the bucket's date 60 s ahead, one runner rightly waited. A second, started 35 s later, ran a job with a
delay of 125 s after 72.

Cause: What [job-57](job-57-wrong-date-in-a-quiet-store.md) left. Rounds are dated by the bucket, even by a process that
disputes its date. After half of the error, a new runner takes them for proof that its own date is behind.

Fix: The index states since when every builder has found the bucket's date ahead of its own (`ahead_since`). For an hour
from then, those rounds prove nothing to a new runner. On real processes, a job with a delay of 100 s started after 67
s, and now does after 101. After that hour the bucket's date is the store's time, as for a runner that saw it jump.

Rejected: Dating a disputing runner's rounds by its own clock. Any new command dates one by the bucket.

Cost: One more field in the index, of a byte while the clocks agree. If all writers' dates are behind, a runner that
starts in that hour is late by its error, as in job-57. Earlier releases drop the field when they write, so their rounds
still count as proof.

Test: `test_a_date_that_is_ahead_shortens_no_delay_though_it_has_dated_commits` and the next, in
`tests/jobs/test_job_clocks.py`.

Left at first: One put by 0.3.0 drops the field, and a delay of 120 s then ended after 65. The late starts are [sound-01](sound-01-only-writers-date-is-behind.md).

Last fix: A delay ends by the earlier of the two dates, whatever the log says, and `ahead_since` is deleted. See
[Delays between two dates](../delays-between-two-dates.md).
