# Second passes

## The problem

An erasure relied on processes staying alive. An uploader took back its own late upload (spares-02), a recovery purged
after it had landed (hull-11), a mover pruned after the opening (admin-07), and `mirror remove` waited 2 s (tide-04).
A kill lost that work, and nothing showed it. A quiet store might never collect again.

## Options

| Option | Verdict |
|---|---|
| Do the work before the step that takes effect | Best where it is possible, so a move does it. A recovery cannot, since until it lands those objects may be the only whole copy. |
| Have `gc` wait out the 16 minutes | A kill still loses it, and every erasure would be that slow. |
| A field of the index | Release 0.3.0 would drop it with its next round. |
| Compare the time of the last collection with the erasure's | That time is committed before anything is deleted, so a killed collector would count. |
| A system record, which the finished pass deletes | Chosen. It passes older writers, rewinds, moves and recoveries. |

Each record goes into a commit that is made anyway. The pass costs one collection and one commit. Release 0.3.0 ignores
the records, so its upkeep makes no such pass.
