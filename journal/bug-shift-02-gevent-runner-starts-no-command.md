# shift-02: under gevent, a runner can start no command

State: open

Found by: a tester, a model.

Showed: After `monkey.patch_all()`, `db.work` left a `command` job pending, with "Could not start 'sh' under a watchdog: Bad file
descriptor". It spent no attempt. 0.2.2 does the same.

Cause: gevent's `Popen` forks with `os.fork`, whose hook `_Watchdog.disown` closes the socket that was to be the watchdog's input.

Failed attempt: Keeping that socket open, and blocking. The runner then took the job and hung in `Relay._read`, a blocking read in
a thread that is a greenlet there. That stops the whole process, which is worse than leaving the job to others.

Test: `test_a_runner_under_gevent_runs_a_command`, expected to fail.
