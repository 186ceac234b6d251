# leak-16: with no home folder, a role's keys were written into the workspace

State: fixed

**Found by** the `connector` tester, a model.

**Showed.** They were under a folder named `~`.

**Cause.** The cache's path was used even if `~` could not be expanded.

**Fix.** There is then no such cache.

**Cost.** None known.

**Test.** `test_a_user_with_no_home_has_no_keys_written_into_the_workspace`.
