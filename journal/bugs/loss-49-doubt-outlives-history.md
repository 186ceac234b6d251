# loss-49: a write in doubt lands late once its history is dropped

State: fixed

Found by: the core and record testers, a model.

Showed: History was dropped while a write was in doubt. It landed on top of its checkout's next write.

Cause: `HistoryGone` ended the settling before the id was cancelled. The trail's receipts had since hidden the first
case, but not one in which they too are missing.

Fix: `outcome` cancels an id whose window is open even when the log cannot tell of it, and only then raises
`HistoryGone`.

Cost: none known.

Test: `test_a_write_in_doubt_is_cancelled_though_the_log_can_no_longer_tell_of_it` in
`tests/writer/test_interruptions.py`.
