# other-27: on MinIO, a runner with a long name was shown as silent

State: fixed

Found by: the `connector` tester, a model.

Showed: A live runner whose author's name had 150 bytes never answered a roll call.

Cause: The answer is an object's name, and MinIO limits each part of a name to 255 bytes.

Fix: A longer answer is the body of an object that is named by its hash.

Cost: One read for each such runner, and an addition to the format.

Test: `tests/jobs/test_long_runner_names.py`.
