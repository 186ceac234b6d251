# salvage-03: `upgrade --wait` notes a stale history setting

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** The older release raised it to 365 days during the wait. A later `recover` kept 2.

**Cause.** The fix of recover-02 used the `head` from before the wait.

**Fix.** It reads `head` again after the swap.

**Cost.** One more read in each `upgrade`.

**Test.** In `tests/compatibility/test_upgrade.py`, `test_the_history_setting_outlives_head_from_the_upgrade_on`.
