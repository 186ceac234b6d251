# wrong-45: a command in a copy that was set aside reads the new checkout

State: fixed

Found by: a tester, a model.

Showed: `-C .bucketlog.aside-1 export --offline` gave the new checkout's records, so the only copy looked safe to
delete.

Cause: The search for `.bucketlog` walked up past it.

Fix: The search stops there, and opens that copy. Laying it out like a kept copy would not have helped those that
earlier releases set aside.

Test: `test_a_copy_that_was_set_aside_is_read_in_its_own_folder` in `tests/checkout/test_lost_writes.py`.
