# loss-09: a job's step under env -i saves after job cancel

State: fixed

Found by: the field tester, a model.

Showed: A write that began a second after `job cancel` had returned was saved.

Cause: A command's leases travelled only in a variable.

Fix: On Linux a process without the variable looks through its ancestors (`leases/fencing/ancestry.py`). A keeper's marker now
holds the value, and a block's marker lists the programs that it started. The host of a handed-off command does the same
for its caller. Other systems have no such fallback.

Cost: A few reads under /proc for each process that writes, and each handed-off write. `env -u BUCKETLOG_FENCES` no
longer frees a program: set the variable to nothing.

Test: `test_a_commands_step_is_fenced_though_its_environment_is_cleared` in `tests/leases/test_handed_on_work.py`.
