# larch-05: `recover` leaps to a rival history's rewind, and drops its checkout's writes

State: fixed

Found by: the tester `larch`, a model. 0.3.0 has it too.

Showed: A checkout had read a write that a rollback took. Others went on, collected, and later rewound. Then `head` was lost.
`recover` in that checkout exited 0 without the write. It warned, and kept the old records in `.bucketlog/kept/`.

Cause: The survey crosses a gap by the newest snapshot. The trail ends at the last collection, so it proves nothing of a later
one, and the survey then guesses by the records. They show nothing after a rewind, nor of keys that were written again.

Fix: It makes no such guess if the trail has another round in place of the one with the checkout's last commit. It then refuses,
as it does where the log shows that. A snapshot from after a recovery is judged as before, since that one chose between the two.

Second fix: Where neither the log nor the trail had that round, it still guessed. Now a gap is crossed only on proof, and a checkout
that is only old may `--set-aside` its copy. See [the rules of recovery](../rules-of-recovery.md).

Tests: `tests/copies/test_gaps.py`.
