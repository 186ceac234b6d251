# handed-06: A pool's method that was looked up before the first lease hands on no fence

State: open

Found by: a tester, a model.

Showed: `deploy(key, run=pool.map)` took the process's first lease and was paused past its TTL. The worker overwrote the
next holder's record. 0.2.0 does the same.

Cause: The methods are replaced on the class at the first lease, and a bound method keeps the old function.

Fix: None was tried, for lack of time. Wrapping at import would narrow it, but would change programs that take no lease.

Test: `tests/known_issues/test_open_handed_on_work_bugs.py`.
