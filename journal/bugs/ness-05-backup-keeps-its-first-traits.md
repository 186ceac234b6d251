# ness-05: a backup that has `traits` never follows its store's encryption

State: fixed

Found by: the tester `ness`, a model.

Showed: A store gained encryption on a server with bare ETags, or changed it on any server. Its earlier backup stayed as it
was, and so did the live store after a move onto that backup.

Cause: Any `traits` at the target passed for a person's choice, even those that the first backup had stored.

Fix: Only an object with no checksum is a person's, and adding `bare_etags` to it gives it none. Otherwise a backup takes
its store's encryption, if that has any. If the server refuses it, a move stops. A backup warns and goes on, since the
store's key may not exist there.

Cost: One PUT for each change. A change of kind sends all objects again.

Test: `test_a_copy_takes_a_new_encryption_though_an_earlier_backup_stored_traits`, and the next two, in
`tests/bucket/test_traits.py`.

Later: With bare ETags, a backup that was already encrypted followed no change. Earlier releases gave a person's object a
checksum there, and they refuse any new field that would tell the two apart. They always put `bare_etags` last, so this
release puts it first. The test is `test_a_backup_on_a_server_with_bare_etags_follows_a_change_of_encryption`.

Closed in 0.5.0: A place that an earlier release encrypted on such a server followed no change, since its object has the same
bytes as one with a key that a person chose. If it differs from the store's, `backup` and `move` now stop and ask which is meant.
The test is `test_a_backup_asks_about_traits_that_an_older_release_may_have_made_of_a_persons`.
