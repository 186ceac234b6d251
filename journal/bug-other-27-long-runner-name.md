# other-27: long runner name

State: open

Found by: the `connector` tester, a model.

Showed: On MinIO, a runner with a long author's name is shown as silent.

Cause: `jobs/roll_call.py` puts the answer in an object's name, and MinIO limits each part of a name to 255 bytes.

No fix has been made. Meanwhile: Keep the name under 60 bytes.

Test: `test_a_runner_with_a_long_name_answers_on_minio`, in `tests/known_issues/`, expected to fail.
