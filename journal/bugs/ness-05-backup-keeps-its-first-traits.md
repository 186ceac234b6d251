# ness-05: a backup that has `traits` never follows its store's encryption

State: partly fixed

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

Still open: With bare ETags, a backup that is already encrypted follows no change. Earlier releases gave a person's object
a checksum there, so following could replace a key that was chosen for the backup. They also refuse any new field that
would tell the two apart. The test is in `tests/known_issues/test_open_encryption.py`.
