# loss-36: `recover` turns 365 days of history into 14

State: fixed

**Found by** the tester of suspected bugs, a model.

**Showed.** After `head` was lost or rolled back, the setting was the default again, and nothing said so.

**Cause.** The setting was only in `head`.

**Fix.** The commit that announces a new setting also writes it to the system record `history`, which every checkout and
backup holds. A store that an earlier release configured gets the record at its upgrade. The report names the
length. A note in the checkout would have needed no new record, but a follower reads only the end of `head`, and never
sees the setting.

**Cost.** One new system record in format 2.

**Test.** In `tests/recovery/test_recovery.py`, `test_a_recovery_keeps_the_history_setting`.
