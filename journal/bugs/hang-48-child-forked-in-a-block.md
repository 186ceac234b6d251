# hang-48: a child that was forked in a block exits with 1 from `sys.exit(0)`

State: fixed

Found by: a tester, a model.

Showed: The child saved its write, and ended with "This database was opened before a fork".

Cause: On its way out of the block, it tried to release its parent's lease.

Fix: Only the process that took the lease releases it.

Cost: None.

Test: `test_a_forked_child_leaves_the_block_with_its_own_status_and_the_lease_to_its_parent` in
`tests/leases/test_leaving_blocks.py`.
