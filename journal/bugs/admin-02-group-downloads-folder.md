# admin-02: one member's interrupted restore shuts the group out

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: After a Ctrl-C during a restore, every command of the other members exited with 1.

Cause: `downloads/` was made for its maker alone, by the class that also keeps the private cache.

Fix: That class takes the mode.

Cost: None known.

Test: `test_all_that_a_restore_and_a_job_leave_is_open_to_the_group`, in `tests/checkout/test_group_checkouts.py`.
