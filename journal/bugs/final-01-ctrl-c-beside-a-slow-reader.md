# final-01: Ctrl-C beside a slow reader drops the results of finished jobs

State: fixed

Found by: the tester of the last fixes, a model.

Showed: If `db.work`'s standard error is read slowly, Ctrl-C within a second of a job's exit drops its result, and it
runs again.

Cause: `jobs/execution.py` waits up to 1 s for the reader before it counts the exit as the job's own.

Fix: From a command's exit until its verdict, a runner that is interrupted waits for that verdict, as it did for a
lingering filter.

Cost: Such a Ctrl-C takes up to a second longer, or up to 10 s if the reader is over 4 MiB behind.

Test: `test_ctrl_c_keeps_the_result_of_a_job_whose_output_is_still_being_read` in `tests/cli/test_cli_verdicts.py`.
