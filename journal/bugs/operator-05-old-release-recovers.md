# operator-05: an older release's `recover` puts an upgraded store back in format 1

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: `head` was damaged after the upgrade, before any segment of format 2 was sealed. `recover` by an older release
exited 0 with 1 of 61 records.

Cause: Old salvage meets the format's number only in an envelope, and rounds have none.

Fix: Before its swap, `upgrade` uploads an empty segment of format 2. Its name fits the old releases' looser pattern, at
the highest round, so their salvage always reads it and stops. It does not fit the later pattern, so nothing collects
it.

Cost: One object. After an upgrade that was cut short, only this release can recover the store. A store that 0.2.0
upgraded has no such object, and is safe from its first segment on.

Test: `test_an_older_recover_meets_the_new_format_from_the_upgrade_on`, in `tests/compatibility/test_upgrade.py`.
