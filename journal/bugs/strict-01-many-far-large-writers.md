# strict-01: a dozen far writers of large commits keep each other waiting, and some fail

State: fixed

Found by: a tester, a model, following the lead of [ci-03](ci-03-contention-taken-for-an-outage.md).

Showed: Real processes 200 ms from the test store each repeated commits of 2,500 keys, with default settings and no fault.
The guarantees allow about 12 s. Four writers took at most 6.8 s. With twelve, the slowest took 28.7 s and 3 of 188 writes ended
`Unavailable`. Twelve near the bucket took at most 5.2 s. Nothing was lost.

Cause: A large commit needs a round of its own, and a far writer's turn takes about a second. Turns were also uneven: one
writer made 35 commits, and others 3 to 8. Why was not traced.

Fix: A large commit is posted with its findings, and [shares a round](../large-commits.md).

Test: `test_each_of_sixteen_far_writers_of_large_commits_gets_through`, in `tests/writer/test_shared_rounds.py`.
