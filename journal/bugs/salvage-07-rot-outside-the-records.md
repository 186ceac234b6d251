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

Still open: `gc` and `move` stop at such an object. A waiver like `recover --without` was not tried for them. The test
of this is in `tests/known_issues/test_open_stopped_upkeep.py`.
