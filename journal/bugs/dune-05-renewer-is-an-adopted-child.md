# dune-05: a holder that adopts orphans never finishes waiting for all of its children

State: open

Found by: the tester `dune`, a model. It came with the fix of stalls-15. In 0.3.0 it took a program of 16 threads.

Showed: A subreaper took a lease, and called `os.wait()` until it should have failed. It hung. Once, a handler of SIGCHLD
got `ChildProcessError`, for the shell that starts the renewer.

Cause: That of [relief-04](relief-04-process-1-waits-for-its-stand-in.md): such a program adopts its own renewer.

Tried: See relief-04. Giving process 1 no renewer would bring stalls-15 back in most containers, which is worse.

Test: In `tests/known_issues/test_open_starved_renewals.py`.
