# dune-07: a deleted result is taken for none if every date is then set

State: partly fixed

Found by: the tester `dune`, a model.

Showed: A job touched its workspace's files, and its result was deleted. It ended `done`, and nothing was saved.

Cause: The fix of cove-12 ignored the folder's date whenever the hidden file's had changed.

Fix: It does so only if the two are equal.

Test: `test_a_touch_of_every_file_hides_no_deleted_result` in `tests/cli/test_cli_verdicts.py`.

Still open: The result is still lost if files and folders are all given one date after its deletion. And a job with no
result fails if the folder is given a date of its own. Watching the folder, in place of dating it, was not tried. The
test of this is in `tests/known_issues/test_open_job_output.py`.
