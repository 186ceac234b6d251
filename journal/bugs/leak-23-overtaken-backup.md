# leak-23: a backup that a move has overtaken puts erased values in the live store

State: fixed

Found by: a tester, a model.

Showed: A paused backup woke after the store had moved onto its target and erased a value. It sent that value, and
overwrote the live trail.

Cause: `Copier._send` overwrote any version, and nothing was taken back.

Fix: It replaces a version that it had not listed only while the target is still a copy. If the target has gone live by
the end, it deletes those of its uploads that are garbage there.

Cost: One more GET of the target's `head` for a backup that sent anything. One that is killed or interrupted between its
upload and that check leaves the object until the next collection, like any late upload.

Test: `tests/copies/test_overtaken_backups.py`.
