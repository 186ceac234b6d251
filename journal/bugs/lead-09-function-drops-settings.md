# lead-09: a function given to `db.work` drops the file's settings for its name

State: fixed

Found by: the tester `field`, a model.

Showed: With `attempts = 1` and a `queue` in the file, `db.work({"deploy": fn})` had 3 attempts and the default queue.

Cause: The function replaced the whole definition.

Fix: A bare function replaces only the command or function. A `JobDefinition` still replaces all.

Cost: A program that relied on dropping the settings must pass a `JobDefinition`.

Test: `test_a_bare_function_keeps_the_files_settings` in `tests/jobs/test_job_config.py`.
