# ci-14: a blocked job's write was once not refused after a takeover

State: open

Found by: CI at 975fe93, with a load of about 90.

Showed: `test_its_blocking_write_is_refused_if_the_job_has_ended_meanwhile[takeover-call-S3]` saw no `LeaseLost` for 120
s after the outage.

Cause: Unknown. Its folder was not kept, so it is not known whether the write hung, raised another error or was saved.

Fix: None.

Test: none but that one, which then passed 40 runs of 40 on a busy machine.
