# dune-01: `db.lease` raises whatever the start of its renewer does

State: fixed

Found by: the tester `dune`, a model. It came with the fix of stalls-15, and was in no release.

Showed: After `import grequests`, `db.lease` raised `TypeError`. An audit hook that forbids programs had a like effect.

Cause: gevent's `Popen` works only on the main thread, and only `OSError` and `SubprocessError` were expected of a start.

Fix: No renewer is started from another thread under gevent's `Popen`, and no failure to start one is raised.

Cost: Such a program renews from a thread, which is renewer-08.

Test: `test_a_program_that_cannot_use_a_renewer_renews_for_itself` in `tests/leases/test_wrapped_library.py`.
