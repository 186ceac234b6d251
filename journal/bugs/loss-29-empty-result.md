# loss-29: a job with a result file of 0 bytes is done with nothing saved

State: fixed

Found by: the tester `earlier`, a model.

Showed: A full disk or a failed step of a pipe left an empty result. The job was `done`, and its deploy ran.

Cause: An empty file was read as no result.

Fix: An empty file or `null` fails the attempt. The case fails on 0.1.0 and passes on 0.2.0.

Cost: Such a job must write `{}`, or no file.

Test: `test_a_bad_result_file_fails_the_job_with_its_cause` in `tests/jobs/test_job_children.py`.
