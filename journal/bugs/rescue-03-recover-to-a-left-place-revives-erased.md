# rescue-03: `recover --to` a place that the store had left puts erased values into the live store

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a move, an erasure and a recovery at the first place, the value was in three objects of the live prefix.
No read showed it.

Cause: The fix of operator-04 compared histories only where the target had a whole `head`.

Attempts: Three fixes inferred an erasure from where the store's history began. A recovery starts the history again too,
so they had to tell the two apart by the jump in rounds, by rival branches and by the trail. When the store was recovered
once more and then lost with its trail, nothing was left to tell by, and the values stayed.

Fix: An erasure notes its last round in a system record, in the commit that announces it. That comes through every
recovery. A place is from before it if its `head` says so, or if it holds a segment, manifest or kept `head` that the
erasure would have deleted. `recover` and `move` then delete its old objects. The same rule covers the rest of this kind:
a `recover` in place after a rollback, a backup that was cut off before its pruning or just before the erasure, the upload
of an earlier try, and remains with no `head`, of which only the store's own lineages go.

The trail is still read, for a shortened history and for erasures by earlier releases. The other guesses are gone.

Limit: The objects stay, and the report says so, if they hold commits that this very recovery discards. They may be the
last copy. A checkout that never saw the erasure, at a store that kept no trace of it, cannot know of it.

Cost: One listing in a recovery of a store that has been erased. An erasure that drops no history may now take a commit.

Test: `tests/copies/test_erasure_after_recovery.py`.
