# wrong-38: a packaged program is started as its own worker

State: fixed

Found by: a tester, a model.

Showed: A large scan started the program eight times, so its one `add` was saved nine times. With `sys.executable` of
`None` the scan raised `TypeError`. A program with SIGPIPE at its default died if a worker was killed.

Cause: Seven places took `sys.executable` for Python. Workers were fed through pipes.

Fix: All ask `find_python`. With none, scans, imports, compaction, snapshots and botocore's look-up run in this process,
and a job that needs a child cannot start. Workers are fed through a socket, with `MSG_NOSIGNAL`.

Cost: Such a program uses one core, and keeps botocore in memory. It cannot look up keys for another profile than its
own, and botocore judges their expiry by the machine's clock.

Test: `tests/api/test_programs_without_python.py`.
