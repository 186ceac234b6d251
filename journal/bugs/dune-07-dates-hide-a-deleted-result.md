# dune-07: a deleted result is taken for none if every date is then set

State: partly fixed

Found by: the tester `dune`, a model.

Showed: A job touched its workspace's files, and its result was deleted. It ended `done`, and nothing was saved.

Cause: The fix of cove-12 ignored the folder's date whenever the hidden file's had changed.

Failed attempt: Ignoring it only if the two were equal still lost a result if everything was given one date.

Fix: On Linux the runner has the kernel watch the folder (`jobs/output/creation_watch.py`), so it knows whether anything
was made there, whatever the dates. With no watch, any change of the folder's date fails a job that leaves no result.
That is so on macOS, on a network share, once the user's inotify limits are reached, and when a hung runner's renewer
saves the end.

Rejected: A placeholder in the result's place. `[ -e "$BUCKETLOG_RESULT" ] || ...` and `mv -n` would then write nothing,
in silence. `cp` refuses a link that leads nowhere.

Cost: One inotify instance for each process that runs commands as jobs.

Test: `test_a_touch_of_every_file_hides_no_deleted_result` and `test_a_job_may_prune_empty_folders_and_set_dates` in
`tests/cli/test_cli_verdicts.py`.

Later: With no watch, the folder's ctime is compared too, which no program can put back. So no deleted result is missed, and the
price is that `chmod -R` fails a job with no result there. `test_old_dates_hide_no_deleted_result_where_no_folder_can_be_watched` holds that.

Still open: With no watch, a job with no result fails if the folder's date or mode is set. A kqueue could watch on macOS, and was not
tried, for want of a Mac. The test is in `tests/known_issues/test_open_job_output.py`.
