# loss-71: a job whose result was deleted is done with nothing saved

State: fixed

Found by: a tester, a model.

Showed: Under `work -j 2`, one job deleted the new `*.json` files of the workspace, and with them its neighbour's
result.

Cause: A missing file meant that the job had left none. Only the loss of the whole folder was noticed.

Fix: The result is alone in a folder that is backdated when it is made. Making or deleting a file there changes that
date, and then a missing result fails the attempt. A placeholder file was rejected, since `>>` would append to it. So
was inotify, which only Linux has, and of which a user gets few.

Cost: A job that deletes its own result or a draft beside it, or that touches every folder under `.bucketlog` and leaves no result, now
fails. It can write `{}`.

Test: `test_a_bad_result_file_fails_the_job_with_its_cause` in `tests/jobs/test_job_children.py`.
