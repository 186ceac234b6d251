# loss-89: a job whose result is a broken link is done with nothing saved

State: fixed

Found by: a tester, a model.

Showed: `ln -s out.json "$BUCKETLOG_RESULT"` makes a link that leads nowhere, and the job was `done`.

Cause: The test for a missing result followed links.

Fix: It looks at the folder's entries.

Test: `test_a_bad_result_file_fails_the_job_with_its_cause` in `tests/jobs/test_job_children.py`.
