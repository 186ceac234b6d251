# shift-02: under gevent, a runner can start no command

State: fixed

Found by: a tester, a model.

Showed: After `monkey.patch_all()`, `db.work` left a `command` job pending, with "Could not start 'sh' under a watchdog: Bad file
descriptor". It spent no attempt. 0.2.2 does the same.

Cause: gevent's `Popen` forks with `os.fork`, whose hook `_Watchdog.disown` closed the socket that was to be the watchdog's input.
With that kept open, the runner hung in reading the job's output: a thread is a greenlet there, and one that blocks stops them all.

Fix: The watchdog is given a copy of the socket. Output is read and written only once `poll`, which gevent replaces, has said that
this will not block.

Test: `test_a_runner_under_gevent_runs_a_command_and_is_not_held_up_by_its_output`, in `tests/leases/test_green_threads.py`.
