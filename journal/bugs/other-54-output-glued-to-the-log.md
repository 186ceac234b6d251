# other-54: a job's output is glued to the runner's JSON log

State: fixed

Found by: a tester, a model, on real processes.

Showed: A job printed `...F` with no line end, and the event of its failure followed on that line.

Cause: Output went to standard error as it was, beside the log.

Fix: With `--json`, it comes as events, each short enough for a pipe to take whole.

Cost: A program that read the bare output from that log must now read the events' `text`.

Test: `test_each_line_of_a_json_log_is_json_whatever_jobs_print`.
