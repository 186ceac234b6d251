# stalls-01: in an outage, `job wait -w` and `lock -w` outlast their limit

State: partly fixed

Found by: a tester, a model.

Showed: With `-w 10`, `job wait` took 40 s and `lock` 34 s.

Cause: A read that has begun gets the whole `--timeout`, whatever is left of `-w`.

Fix: From 3 s after its limit, a wait ends with `Unavailable` if reads of `head` have failed for 3 s and no download is
moving. A wait of 0 is one look, and has the whole timeout. So has the commit of a grant, if only writes fail.

Cost: An outage that ends between the limit and the timeout now fails the call.

Test: `tests/api/test_time_limits.py`.

Undone: Doing the same when requests time out. That refused a free lease on a slow bucket (firth-08).

Still open: A bucket that gives no answer at all looks like a slow one, so it can hold a wait for the whole timeout. The
test of this is in `tests/known_issues/test_open_overruns.py`.
