# recover-02: an upgraded store loses its history setting in a recovery

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** 365 days, set by c3467f6, became 14 when `head` was lost after the upgrade and before any collection.

**Cause.** The fix of loss-36 wrote its record only in a collection.

**Fix.** `upgrade` writes it too.

**Cost.** An upgrade makes a second commit if the setting is not the default.

**Test.** In `tests/compatibility/test_upgrade.py`, `test_the_history_setting_outlives_head_from_the_upgrade_on`.
