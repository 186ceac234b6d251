# job-05: a runner that is short of file descriptors exits, and kills its jobs

State: fixed

Found by: the tester `jobs`, a model.

Showed: `work -j 120` under `ulimit -n 256` exited 1, and up to 22 sound jobs were `lost`. Some runs passed.

Cause: It started jobs until it could open nothing, and an `OSError` in a start or in its own loop ended it.

Fix: A runner takes no more child processes at once than its limit on files allows, at four each, and says so. It had
591 open at most with 160 jobs. An `OSError` before a command starts hands the job back unused, and one in the runner's
loop is logged and tried again.

Cost: Under a hard limit of 1,024 files a runner takes 192 jobs at once.

Test: `test_a_runner_takes_no_more_jobs_than_it_has_files_for` in `tests/cli/test_cli_verdicts.py`;
`test_jobs_go_on_while_their_runner_cannot_open_a_file` in `tests/jobs/test_job_failures.py`.
