# alias-01: a forced recovery takes the healthy store for its own clone

State: fixed

Found by: a tester of the list of endpoints, a model, on MinIO, before any release had the fault.

Showed: With `localhost` in place of `127.0.0.1`, `recover --to URL --force` went ahead on the healthy store. That ends every
lease and the history, and leaves every other checkout at an endpoint that is no longer listed.

Cause: An unlisted endpoint counts as a copy until it is tested. `--force` skipped the test, and `--endpoint` never had it.

Fix: Both now make it, if the URL is the store's own. An original that is silent costs a third of the timeout.

Limit: A checkout that has never used a listed endpoint has nobody to ask, so there `--force` is taken at its word.

Test: `test_a_forced_recovery_does_not_take_the_healthy_store_under_another_name_for_a_clone`, in `tests/copies/test_clones.py`.
