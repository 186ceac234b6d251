# loss-77: `upgrade --force` makes a clone live

State: fixed

Found by: a tester, a model.

Showed: The upgrade was rehearsed at a clone of the server's disk. Both then confirmed `put --if-absent` of one key.

Cause: One flag meant both "do not wait for leases" and "this is no clone".

Fix: `--force` means only the first. The second is `--same-server`, which a store needs if its server's old name is gone,
since older formats take no `endpoints --add`. Even that is refused if a listed endpoint that the checkout has used proves to
be another server.

Cost: A script that upgrades under a new name for the server needs the new option.

Test: `test_force_does_not_make_a_clone_live`, in `tests/compatibility/test_upgrade.py`.
