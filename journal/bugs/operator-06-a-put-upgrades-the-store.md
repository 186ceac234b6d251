# operator-06: a plain `put` took a format 1 store to format 2

State: fixed

**Found by** the `operator` tester, a model.

**Showed.** It exited 0, and every older checkout stopped. It took a damaged local state, or a checkout that had once
read a copy in format 2.

**Cause.** Only the local state said whether to check the format, and damage to it skipped the check.

**Fix.** Every round is checked against the `head` that it follows, and a damaged state makes the call read `head`.

**Cost.** None known.

**Test.** `test_no_state_of_a_checkout_lets_a_put_upgrade_the_store`.
