# fences-22: a daemon outlives its keeper if its command has taken a lease in Python

State: fixed

Found by: a tester, a model.

Showed: A command under `lock` called `db.lease`, and started a daemon with `setsid` and `env -i` before the keeper's next look.
The keeper and `lock` were killed, and the daemon ran on.

Cause: Keepers and Python holders both mark their descendants by `ulimit -x`, and the later mark replaced the earlier.

Fix: A keeper also sets `ulimit -m`, which Linux does not enforce either. It keeps the first, since a batch system may cap the second.

Test: `test_the_daemon_of_a_command_that_has_taken_a_lease_in_python_dies_with_the_keeper` in `tests/supervisor/test_contained_commands.py`.
