# Reverting an author

## The problem

In a drill, undoing a runner's 599 bad commits one by one took 189 s, since each revert searches the log and makes a commit. It left 63 of 418 records bad, because someone had since patched another field.

## The rule

A record should be what the other writes alone would have made it. So the revert starts from each key's value before the first bad commit, and passes over the log once. It ignores a bad write, and applies any other to that value: whole, or by field as a three-way merge.
Where another write changed what a bad one had, it stands, and the key is listed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Running it again | Its own commits read like a repair by hand, so a second run finds nothing to write. | A marker for each undone commit, as `revert COMMIT` leaves: 30,000 markers, and none can say "some fields". |
| Which author | A whole name, user or host | Any part of the name, as `log --author` takes: `runner-7` would undo `runner-70`. |
| A rewind in the span | The commits that it undid are passed over, unless it has itself been undone. | Refusing: a rewind is the first thing that people try. Taking it for one more write: that kept the damage which a rewind had brought back ([undo-01](bugs/undo-01-damage-that-a-rewind-brings-back.md)). |
| Expiry | Its commits stand, and are told by their message. | Undoing them: any runner may do the upkeep, and the revert would bring expired records back. |
| A key that keeps changing | The piece shrinks, and the key is skipped after five conflicts. | Trying for ever |

## Measured

Twenty tasks made 30,000 bad patches of 20,000 records, beside 1,500 sound ones. A new checkout on demand undid them by field in 2.9 s and one commit, with the `s3` latencies, and every record was right. A second run took 2.4 s and wrote nothing. That is one run, on a busy machine.
