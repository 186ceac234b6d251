# leak-03: `backup` and `move` stored objects unencrypted

State: fixed

Found by: the `connector` tester, a model.

Showed: A store gained `traits` after a checkout had joined. That checkout's `backup` and `move` asked for no
encryption. So did `recover --to`, and a later backup to a place that was first used before the change.

Cause: The new place took its encryption from the checkout's note, which is only renewed when a write is denied.

Fix: `backup` and `move` read the store's `traits` first, and fail if they cannot. Every backup stores them if the place
has none. `recover --to` tries once and then goes by the note, since the old place may be gone.

Cost: A few more small requests for each backup or move. `recover --to` waits up to 5 s for a silent old place.

Test: In `tests/bucket/test_traits.py`, `test_a_copy_takes_an_encryption_that_the_checkout_has_not_met` and
`test_an_earlier_backup_takes_the_encryption_that_its_store_gains`.

Later: The objects that a backup already held stayed unencrypted. Each run reads them all, so it now sends again any
whose reply names another kind of encryption than the place asks for. It sends none for a change of KMS key alone, nor
on a server whose replies name no encryption. `test_a_backup_encrypts_its_old_objects_once_its_store_is_encrypted` shows it.
