# A checkout that is older than the history

## The problem

A checkout holds a saved write. The bucket is rolled back to before it, others write on, and history passes that round. The
checkout now looks merely old, since the round that would contradict it is gone. In 0.1.0, `join` checked the copy
against its own digest, replaced it and exited with 0. That destroyed the last copy of a saved write, on the strength of an
absence.

## Options

| Option | Verdict |
|---|---|
| Refuse every checkout that cannot be proved | Each laptop back from three weeks away would need `--set-aside`, and people would learn to pass it unread |
| Always keep the old copy, and catch up | Nothing is lost, but nobody can tell the one copy that matters from the many that do not. Each also keeps erased records |
| Compare records with the snapshot | A lost write that was later overwritten looks like any old value, and one that was not looks like a deleted key |
| Keep old chains in `head` | Every swap would carry them, and a 0.1.0 writer would drop them |
| **Keep four bytes of each collected round's chain in one object, and keep the copy where that cannot tell** | Chosen |

At two rounds a second the trail grows by 0.7 MB a day, so its 16 MiB reach 24 days past the history (arithmetic).
A wrong copy passes one time in four billion. Only a collector that drops history, a recovery and a checkout that history
has passed ever read it. It lies under `lineages/`, so the published policy allows it, and a 0.1.0 collector leaves it alone.

**The trail can be of the wrong history.** Restoring a backup over a bucket leaves newer objects in place, so the trail
may vouch for exactly the writes that were lost. A stretch therefore counts only up to a snapshot or fork that the present
`head` names, and whose mark it has.

**A trail that is missing, damaged or denied proves nothing,** and neither does a gap left by a 0.1.0 collector. The copy is
then kept under `kept/`, by hard links, and the checkout catches up with a warning. It is named by its position, so retries make
no second one. Nothing deletes it but its owner.
