# hang-01: a program that copies its own workspace is killed by SIGBUS

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** Closing a second descriptor of SQLite's files dropped its locks, and another command then cut the mapped
index short.

**Cause:** SQLite's locks belong to the process, and any close ends them.

**Fix:** The state is no longer in SQLite. See [the local copy](../local-copy.md#a-tail-with-no-lock). Confirmed beside 60
commands.

**Cost:** The first command converts the checkout.

**Test:** `tests/checkout/test_folder_faults.py`,
`test_an_open_checkout_holds_no_lock_or_mapping_that_copying_it_could_undo`.
