# hang-18: a job waits for ever if nobody reads its runner's standard error

State: partly fixed

Found by: the tester `suspects`, a model.

Showed: A job that printed 1 MB was still `running` after 70 s.

Cause: Its output went straight to a full pipe.

Fix: Jobs wait for a slow reader, but not for one that has taken nothing for 10 s. Past 16 MiB, standard error gets a
mark in place of their output. The job's own transcript is whole.

Cost: A reader that stalls for long misses output.

Test: `test_output_is_whole_although_nobody_reads_the_runners` in `tests/cli/test_cli_verdicts.py`.

Still open: A reader that stalls misses what is past 16 MiB. Nothing more was tried. The rest could wait in a file. The
test of this is in `tests/known_issues/test_open_job_output.py`.
