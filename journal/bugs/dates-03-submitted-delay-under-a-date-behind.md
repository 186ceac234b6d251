# dates-03: a delay that is submitted while the bucket's date is behind is cut short

State: fixed

Found by: a tester of the fixes, a model.

Showed: With that date 10 minutes behind for 31 s, a job with a delay of 9 minutes started at once.

Cause: A submission believed a date that had settled, though the machine and the log were both later. The fix of job-28
had covered only a runner's delays.

Fix: If the log is later than the bucket's date, the delay is counted from the later of the bucket's and the machine's.

Cost: None known.

Test: `test_a_delay_that_is_submitted_while_the_buckets_date_is_behind_the_logs_is_kept`, in
`tests/jobs/test_job_clocks.py`.

Limit: A log that has been silent for longer than the date is wrong by cannot contradict it.

Left at first: After such a silence, the delay is cut short by the date's error. Nothing more was tried. A delay could
always count from the later of the two dates, which would make it late when the machine's is ahead.

No fix keeps both promises. A submitter whose own date is ten minutes ahead sees just the same, and with no runner
watching it stores the same bytes. One job is due ten minutes after the other, so either a wrong machine makes delays
late, or a wrong bucket makes them early. The first is the commoner fault.

Last fix: A delay always counts from the later of the two dates, and a runner counts it out if that makes it late. See
[Delays between two dates](../delays-between-two-dates.md). The test is
`test_a_delay_that_is_submitted_to_a_silent_log_under_a_date_that_is_behind_is_kept`.
