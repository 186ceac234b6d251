# ness-03: a process whose installation is replaced can stop its upkeep unnoticed

State: fixed

Found by: the tester `ness`, a model.

Showed: The upgrade steps said that no process need stop. After `pip install`, a running `follow` of 0.3.0 took no more
snapshots and expired nothing, and a program's `db.lease` raised `ImportError`.

Cause: Modules are imported on first use, so one process mixed two releases. Only runners load theirs at the start.

Fix: The steps say to stop an installation's processes first, as those of 0.3.0 did. Nothing can change a running 0.3.0.

Test: none, since only the steps changed.
