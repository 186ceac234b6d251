# larch-05: `recover` leaps to a rival history's rewind, and drops its checkout's writes

State: partly fixed

Found by: the tester `larch`, a model. 0.3.0 has it too.

Showed: A checkout had read a write that a rollback took. Others went on, collected, and later rewound. Then `head` was lost.
`recover` in that checkout exited 0 without the write. It warned, and kept the old records in `.bucketlog/kept/`.

Cause: The survey crosses a gap by the newest snapshot. The trail ends at the last collection, so it proves nothing of a later
one, and the survey then guesses by the records. They show nothing after a rewind, nor of keys that were written again.

Fix: It makes no such guess if the trail has another round in place of the one with the checkout's last commit. It then refuses,
as it does where the log shows that. A snapshot from after a recovery is judged as before, since that one chose between the two.

Left: Where neither the log nor the trail has that round, as when the trail is lost too, it still guesses. The bucket then looks
as it does to a checkout that is only old, so refusing would have that one discard the store's newer writes. That was not tried.

Cost: One more read of the trail for each guess.

Tests: `test_a_recovery_guesses_no_way_over_a_gap_where_the_trail_shows_a_rival_history`, in `tests/copies/test_left_out.py`, and
`test_a_recovery_keeps_its_checkouts_write_though_the_trail_of_a_rival_history_is_lost`, in `tests/known_issues/test_open_rollbacks.py`.
