# apis-14: on Python 3.14, a checkout that cannot be entered is passed over

State: open

Found by: a tester, a model.

Showed: `-C prod`, for a folder that the user may not search, read and wrote the store of the checkout above it.

Cause: Since Python 3.14, `Path.is_dir` and `Path.exists` give False for any error. `find_folder` relies on their
raising.

No fix has been made. Meanwhile: Use Python 3.13 or older, or keep no checkout inside another.

Test: `tests/known_issues/test_open_unsearchable_folder.py`, expected to fail.
