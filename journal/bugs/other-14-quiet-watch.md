# other-14: a quiet `watch` cannot resume as it advises

State: fixed

Found by: the `earlier` tester, a model.

Showed: After a collection, its restart ended with `HistoryGone`, though it had missed nothing.

Cause: It named the commit of its last change, and not the last that it had passed.

Fix: A watch's `commit` advances while it sleeps, and the advice names that.

Cost: None known.

Test: `test_watch_on_a_quiet_prefix_advises_a_commit_that_history_still_has` in `tests/cli/test_cli_services.py`. The
tester's case passes once its `gc` is given `--yes`.
