# handed-06: A pool's method that was looked up before the first lease hands on no fence

State: fixed

Found by: a tester, a model.

Showed: `deploy(key, run=pool.map)` took the process's first lease and was paused past its TTL. The worker overwrote the
next holder's record. 0.2.0 does the same.

Cause: The methods are replaced on the class at the first lease, and a bound method keeps the old function.

Fix: The standard library's function is given new code in place, so a bound method changes with it. That covers
`Thread.start` and `Process.start` too, and reaches under a tracer that sets `__wrapped__`. Hooking what the pool calls
later would not do: `apply_async` hands its function straight to a queue. A method that was mocked at the first lease
is now wrapped at a later one, where it used to stay unwrapped for good.

A patch that does not set `__wrapped__` hides the original, and may be any callable. It is wrapped on the class, as it may
never call the original. The original is found by `gc.get_referrers`, and changed in place too.

Cost: A replacement that sets `__wrapped__` but never calls the original is no longer wrapped. Each method with a patch
that hides it costs one search of the heap at the first lease, 0.08 s for ten million objects, and is wrapped twice.
Those of ddtrace, OpenTelemetry, Sentry and gevent need no search.

Test: The programs named `*_bound_early` and `submit_*` in `tests/leases/test_wrapped_library.py`.

Left open in 0.2.3: Such a hidden method, looked up before the first lease, if `gc.freeze()` has put the original out of that
search's reach. Python can only unfreeze everything, which would undo the program's choice. Following the patch's own
references leads through its globals to the whole heap, in Python.

Fixed in 0.3.0: [Fences now fail safe](../failing-safe.md), so work that misses its label is under all of the process's leases.
No code object is changed, and the heap is not searched. The test is in `tests/leases/test_unlabelled_programs.py`.
