# final-01: Ctrl-C beside a slow reader drops the results of finished jobs

State: open

Found by: the tester of the last fixes, a model.

Showed: If `db.work`'s standard error is read slowly, Ctrl-C within a second of a job's exit drops its result, and it
runs again.

Cause: `jobs/execution.py` waits up to 1 s for the reader before it counts the exit as the job's own.

No fix has been made. Meanwhile: Stop it with `WorkControl.drain`.

Test: `test_ctrl_c_keeps_the_result_of_a_job_whose_output_is_still_being_read`, in `tests/known_issues/`, expected to
fail.
