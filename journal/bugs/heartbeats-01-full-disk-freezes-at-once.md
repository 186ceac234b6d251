# heartbeats-01: a disk that is full for a moment freezes all of a runner's commands

State: fixed

Found by: a tester, a model, reading the code. It was never released.

Showed: A job ran for 35 s, filled its disk, and was to delete the file 3 s later. It was frozen first, so the disk stayed full and the job
never ended. Under 0.2 it cleaned up and was done.

Cause: When the [table](../shared-heartbeats.md#from-a-renewal-to-the-keepers) could not be written, each keeper was given the deadline in its
command's own file. Renewals no longer rewrite that, so it had passed for any job older than a TTL. The table is written every second.

Fix: Keepers and commands go by the last table that was written. The fallback is deleted.

Test: `tests/supervisor/test_deadline_table.py`.
