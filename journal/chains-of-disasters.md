# Chains of disasters

## The problem

Recovery's worst bugs needed two or three disasters in a row. The simulation had at most one in a seed, shut writers out after a rollback, and never forced a recovery.
Two test files made chains, but with no writer running.

## The design

`simulate --disasters` is a story of its own, and not one more fault. The history checker needs one order of commits, and a rollback that writers go on from has two.
So the chains use keys that are written once, and keep sets: what was saved, and which of that the bucket still holds. A rollback puts the second set back with the objects.
A write that is under way during a wipe is in neither history for sure, so it counts only if the recovering checkout has it.

After each run of `recover`, a new checkout writes and scans. Unless `--discard` was given, it must find both sets' writes. The test plants a recovery that refuses nothing, and the chains catch it.

## What it found

| Seeds | Finding | Fix |
|---|---|---|
| 1 of the first 100 | A recovery elsewhere, from a stale checkout, learnt of a former place only from the commits that it salvaged. That place had been reopened and had taken writes, and nothing checked it. | The check is made again after the salvage, as a recovery in place did. |
| 1 of the next 150 | After a rollback, writers went on. Then `head` was put back from the lost history. The recovery took that sound `head` to show all newer rounds, and dropped the writers' commits. | Only a copy's `head` is trusted for that. |
| The same seed | A reader had stored that head's spare again. Its date passed for the opening of an earlier recovery, which excused everything older. | Only the `opened` note or a snapshot gives that date. |
| 2 of the first 40 | On a server like MinIO, a running writer brings a deleted `head` back. A forced recovery is then a rehearsal, and takes no commit from the live original. | The report now says so. |

The last was not made a refusal, since every rehearsal of a busy store is behind its original. Nor does the checkout catch up first: forcing a recovery from an old checkout is how to get back records that were erased.

## What it leaves out

The operator never recovers in a checkout whose place has lost its forwarding address, which the manual lists as a limit. There is one server, and no rewind, job, lease or mirror.
