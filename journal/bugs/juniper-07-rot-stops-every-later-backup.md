# juniper-07: one rotted object in a backup stops every later `backup` to it

State: partly fixed

Found by: the tester `juniper`, a model.

Showed: On MinIO, one rotted byte in the metadata of a backup's object made each `backup` exit 7, in 0.3.0 too. A damaged or
deleted `head` there made it exit 10.

Cause: MinIO answers 500 to a PUT with a condition on such an object, and `backup` sent no other kind.

Fix: If an upload fails with 500 for a whole timeout, and so does a read of that object, `backup` sends it with no condition.
It first sees that the place's `head` can be read, and has not opened. `move` never does so, since a late upload could reach a
live store. A `backup` mends the place for it.

Cost: The run that meets such an object takes a timeout longer. A few more requests follow an upload that fails with 500.

Test: `tests/copies/test_rotted_backups.py`.

Still open: `backup` refuses a place whose `head` is damaged, deleted or unreadable. Only that `head` shows that the place
is an earlier copy of this store, and not a live store or the last copy of other commits, so replacing it was not tried.
So does a rotted trail, for [pine-03](pine-03-late-upload-replaces-a-live-trail.md). By reading, `traits` that cannot be read stop it too. The test of this is in `tests/known_issues/test_open_needless_refusals.py`.
