# rescue-03: `recover --to` a place that the store had left puts erased values into the live store

State: partly fixed

Found by: a tester of the fixes, a model.

Showed: After a move, an erasure and a recovery at the first place, the value was in three objects of the live prefix.
No read showed it.

Cause: The fix of operator-04 compared histories only where the target had a whole `head`.

Fix: It also compares with the last `head` that a move keeps at the place that it closes, and deletes as for a backup.
A place that a recovery closed, and a first backup that never finished, have no such `head`. Their objects are deleted
if a collection has since let go of a later round, which would have deleted them at the store's own place. The trail
shows that, and so does a history that begins later by less than a recovery's jump.

Still open: the store was recovered once more, and then lost with its trail. The start of its history then says nothing
of an erasure before that recovery. The objects may be the last copy of commits that the first recovery discarded, so
deleting them unasked would trade this for lost data. They stay, as do remains with no `head` at all, and the report
says to erase again. A system record of the last erasure would close it, but is a change of format.

Since marks-03 and marks-04 the same holds for a place that a move closed, unless the store is known to have passed its
last round, and for a `move` back, which warns.

Cost: The history at that old place goes, once the store's own begins after it.

Limit: A first backup that was cut off between an erasure's `snapshot` and its `gc` looks as new as the history.

Test: `tests/copies/test_erasure_after_recovery.py`. The rest is in `tests/known_issues/test_open_erasure_bugs.py`.
