# runners-05: `tee` on a named pipe is killed before it has passed a job's output on

State: partly fixed

Found by: the tester `runners`, a model.

Showed: 12 of 60 jobs lacked the end of their output.

Cause: The keeper knew a pipe by the text of its link in `/proc`, and a named pipe shows its path there.

Fix: It asks for the type of the file.

Cost: If a leftover process reads from a network mount that hangs, that question can hold the keeper up.

Test: `test_a_filter_passes_on_what_the_job_printed` in `tests/cli/test_cli_verdicts.py`.

Still open: That wait has no limit. The test stands in for the mount with a `stat` that blocks; no real mount was hung.
Asking from a thread that can be left behind was not tried. The test of this is in
`tests/known_issues/test_open_endless_waits.py`.
