# salvage-07: a rotted output, trail or anchor blocks `backup` or `recover`

State: partly fixed

Found by: the tester of the fixes to salvage, a model.

Showed: On MinIO, a job's output, the trail or the anchor that had rotted on disk made `backup` or `recover` exit 7 for
good.

Cause: MinIO answers 503 for such an object for ever, and copying passed over only one that was missing or arrived
damaged.

Fix: `backup` does without the trail, and warns. If it cannot read an output, it finishes the rest and then exits 7,
naming it. `recover --discard` does without either. An anchor that is listed is not read.

Cost: A failed read proves no loss, so `move` and `gc` still stop until a rotted output or trail is deleted.

Test: `tests/copies/test_unreadable_objects.py`.

Later: `gc` and `move` advised only trying again. They now name the object, and say to delete it if it is lost, after
which they go on. `tests/maintenance/test_trail_beside_others.py` follows the advice.

Still open: Until someone does, no history is collected, and no move ends. A rotted object answers as a throttled one
does, so going on would drop the only copy of an output, or leave a hole in the trail, for a failed read. A trail of
several objects would let `gc` go on. That changes the format, and was not tried. The test of this is in
`tests/known_issues/test_open_missing_extras.py`.
