# apis-14: on Python 3.14, a checkout that cannot be entered is passed over

State: fixed

Found by: a tester, a model.

Showed: `-C prod`, for a folder that the user may not search, read and wrote the store of the checkout above it.

Cause: Since Python 3.14, `Path.is_dir` and `Path.exists` give False for any error.

Fix: Finding a checkout, its state, its tables and a job's result use `exists` and `is_folder` of `local/disk.py`, which
raise as older Pythons did. The look for `bucketlog.toml` was left as it is.

Cost: None.

Test: `tests/checkout/test_unsearchable_folders.py`.
