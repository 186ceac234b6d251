# chain-01: a recovery elsewhere passes over a reopened place that only salvaged commits name

State: fixed

Found by: the [chains of disasters](../chains-of-disasters.md).

Showed: It exited 0 without 12 saved writes, and left two live stores.

Cause: Former places were checked only before the salvage.

Fix: They are checked after it too.

Test: `test_a_former_place_that_only_the_salvaged_commits_name_is_not_passed_over`.
