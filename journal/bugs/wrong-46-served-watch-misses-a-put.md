# wrong-46: a served watch misses a put that was sent after it

State: fixed

Found by: a tester, a model.

Showed: A watch waited behind earlier puts, and a later put overtook it.

Cause: No call waited for a `watch`, `lease` or `jobs.wait`, since those may never end.

Fix: Each call has a turn, for which later calls wait. Those three end theirs when they begin to wait.

Cost: Later calls wait for a lease's first try, and for the first look of `jobs.wait`, which reads `head` once more.

Test: `test_a_watch_gives_a_write_that_was_sent_after_it` in `tests/cli/test_rpc.py`.
