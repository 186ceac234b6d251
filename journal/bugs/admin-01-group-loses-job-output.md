# admin-01: in a group's checkout, a second member's runner loses its jobs' output

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: Its output was not kept, and its `job delete` exited with 1.

Cause: `output/` was made for its maker alone.

Fix: The folders of output and of results leave it to `.bucketlog/` to say who may enter.

Cost: None known.

Test: `test_all_that_a_restore_and_a_job_leave_is_open_to_the_group`, in `tests/checkout/test_group_checkouts.py`.
