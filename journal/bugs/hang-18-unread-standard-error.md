# hang-18: a job waits for ever if nobody reads its runner's standard error

State: partly fixed

Found by: the tester `suspects`, a model.

Showed: A job that printed 1 MB was still `running` after 70 s.

Cause: Its output went straight to a full pipe.

Fix: Jobs wait for a slow reader, but not for one that has taken nothing for 10 s. Past 16 MiB, standard error gets a
mark in place of their output. The job's own transcript is whole.

Cost: A reader that stalls for long misses output.

Test: `test_output_is_whole_although_nobody_reads_the_runners` in `tests/cli/test_cli_verdicts.py`.

Still open: A reader that stalls gets the mark in place of what is past 16 MiB. No fix exists: a job can print more than
any store holds, so either it waits for the reader or some output is dropped. A file would only move the limit, and a
full disk freezes every job. The test of this is in `tests/known_issues/test_open_job_output.py`.
