# mere-05: `log --until 0s` missed a commit that had just been saved

State: fixed

Found by: a tester, a model.

Showed: With every clock right, `put k 1; log --key k --until 0s` gave nothing 9 times in 12. So did `serve`, and 0.3.0.

Cause: `dated` in `cli/options.py` counted a time ago from the bucket's rounded date. Commits are dated by `fine_time`,
which can be a second later. The fix of wrong-44 missed this caller.

Fix: It counts from `fine_time`, as `--at` does. The case now misses 0 of 12.

Cost: None.

Test: `test_a_span_of_times_ago_has_the_commit_within_it` in `tests/history/test_rounded_dates.py`.
