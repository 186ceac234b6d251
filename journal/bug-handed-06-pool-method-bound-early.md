# handed-06: A pool's method that was looked up before the first lease hands on no fence

State: partly fixed

Found by: a tester, a model.

Showed: `deploy(key, run=pool.map)` took the process's first lease and was paused past its TTL. The worker overwrote the
next holder's record. 0.2.0 does the same.

Cause: The methods are replaced on the class at the first lease, and a bound method keeps the old function.

Fix: The standard library's function is given new code in place, so a bound method changes with it. That covers
`Thread.start` and `Process.start` too, and reaches under a tracer that sets `__wrapped__`. Hooking what the pool calls
later would not do: `apply_async` hands its function straight to a queue. A method that was mocked at the first lease
is now wrapped at a later one, where it used to stay unwrapped for good.

Cost: A replacement that sets `__wrapped__` but never calls the original is no longer wrapped.

Test: The programs named `*_bound_early` and `submit_*` in `tests/leases/test_wrapped_library.py`.

Still open: A method that a program has patched without `functools.wraps`, and looked up before the first lease. The
original is then out of sight, and the patch may be any callable, so it can only be replaced on the class. Its test is in
`tests/known_issues/test_open_handed_on_work_bugs.py`.
