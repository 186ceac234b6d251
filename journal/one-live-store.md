# One live store

## The problem

The only backup that kept jobs was a copy of the bucket, and that copy was at once a second live store: both ran the same
job at the same generation. There was also no way to change buckets without stopping everyone.

## Where the home is written

It must survive a 0.1.0 writer, which drops fields of `head` that it does not know.

| Option | Why not |
|---|---|
| A new field of `head` | The next 0.1.0 round erases it. |
| A system record | It takes a commit, so a new store's first write is commit 2, and an empty store has a digest. |
| An object beside `head` | It costs a request in every process, its absence proves nothing, and it does not change with `head`. |
| **The first lineage's `cause`** | Chosen. 0.1.0 carries that string along and never reads it. It is a pun, but it is free and atomic. |

Release 0.1.0 itself kept it through `put`, `snapshot`, `gc` and `rewind`.

The URL alone misses the commonest copy, a mirror with the same bucket name on another server. The endpoint alone would lock
out whoever uses another host name. Writing a probe here and looking for it at home would settle that, but it sends
credentials to a server that the user did not name. What a copy cannot keep is an object's date, so the home records the
date of an anchor, and it is looked at only when the endpoints differ. S3's dates are whole seconds, and a script can copy
a new store within one, so `init` waits that second out.

We expected a MinIO replica to keep the date and so pass for the original. It did not. Failing over now takes
`recover --to`, which is right anyway: a replica may be behind, and would have given generations twice.

## Shutting out 0.1.0

A closed `head` of an unknown *kind* looks damaged to 0.1.0, whose `recover` would then replace it and make a second live
store. An unknown *version* makes every command stop, `recover` included. So backups and closed places begin with an
envelope of version 2, and a live store stays in format 1.

## Moving

The closed `head` holds the last live one and the keys of its heartbeats, so any checkout can finish a move, even one that
has none of the last commits. Three things were harder than the swap.

**Uploads under way.** A writer may upload an attachment to the old place, follow, and commit it at the new one. The opening
round raises the floor, so the floor rule already refuses it, and the writer uploads again.

**Heartbeats.** A holder could renew at the old place while a watcher counts at the new. A lease also needs a recent
`head`, so we first meant to leave heartbeats alone and have watchers wait three TTLs. That fails twice: a 0.1.0 watcher
knows no such rule, and a 0.1.0 holder takes its recent `head` from any newer process that shares its folder. So the move
replaces each heartbeat at both places. Writing "revoked" at the old one would tell a late watcher that the holder had
stopped, so it has a marker of its own, and a revocation counts only if the store is still at that place afterwards.

**Winning the swap.** These are from virtual time, at the `s3` profile, with 24 writers, three of them 200 ms away, and 1%
of requests failing. Each cell is the range over four seeds of the longest wait of any write.

| Writers aim at | Mover | First version | With a repost, and a turn |
|---|---|---|---|
| 2 a second | near | 1.1 to 1.7 s | 1.1 to 1.7 s |
| 2 a second | 200 ms away | 1.0 to 1.5 s | 1.0 to 1.5 s |
| 50 a second | near | 4.5 to 4.6 s | 1.5 to 1.7 s |
| 50 a second | 200 ms away | never closed | 2.6 to 3.0 s |

The store was closed for only 0.1 s with a near mover. The 4.5 s were writers waiting on posts in an inbox that nobody read
any more, so they now post again when they follow. A far mover lost every race, so after three it asks for a turn, as a
large write does. With 80 running jobs as well, the far mover's case took 5.0 to 5.2 s, and 4.1 to 4.5 s once the handover
and the following had each lost a few round trips. That is the thinnest margin.

With real processes, 8 runners and 32 writers went through two moves. All 548 writes were counted once, all 110 jobs
started once, and the longest wait was 1.2 s.

## Backups

Comparing ETags would be the cheap way to know that an object is already there, but under KMS they differ for the same
bytes. An object is trusted if it is older than the backup's `head`, since the run that wrote that `head` had read it back.
Anything else is read and checked. The copy is pruned by the floor rule, so two backups may race.

Attachments were at first copied one at a time, at three round trips each. Objects under 1 MiB now go 64 at a time, and
larger ones 8, which bounds memory. At the `s3` profile a backup of 300 commits of 64 KiB fell from 28.4 s to 4.1 s.

These are single runs at the `s3` profile on a busy machine, with the test store on loopback. Each cell gives the command,
the blocking API and the async API, in seconds.

| | 4 million records, 257 MB | 40 million records, 2.6 GB |
|---|---|---|
| First backup | 4.7, 4.2, 5.0 | 20.0, 19.0, 18.4 |
| The next, 20 commits later | 1.3, 0.7, 0.7 | 1.3, 1.2, 0.9 |
| Move to an empty prefix | 6.1, 5.8, 5.2 | 20.8, 20.9, 20.4 |
| `recover --to` a backup | 6.1, 7.2, 6.9 | 32.2, 34.0, 33.6 |

## What a second look found

Trials of the released commands lost a saved write, a history and jobs' output, and started second live stores in three
ways. Most had one of two causes: a place was judged by less than was known of it, or something that `head` does not refer
to was carried as an afterthought.

**A checkout remembered an address, and not what it had found there.** So a mirror put at that address passed for the store,
and a backup that lost its `head` looked like a store that had. It now notes the home that `head` named, and examines the
place again when that changes.

| To know a copy that has lost its `head` | Why not |
|---|---|
| A marker object in each backup | Other tools' copies lack it, and it is lost with the rest. |
| The anchor's presence | Other tools copy it, and an emptied store has none. |
| **The checkout's own note** | Chosen. A recovery always runs in a checkout. One with no note needs `--force`. |

**A recovery took each place once, in the order that it met them.** A checkout behind a collected rewind could not use the
old place's last rounds, then jumped to an earlier backup, and stopped there. We first thought of going round until nothing
moves. That still fails when the new place is gone too, though the forwarding address holds a whole `head`. So it restores
from the newest whole `head` anywhere, and only then pieces remains together. A place that could not be checked used to be a
sentence in the report. Now it needs `--force`, which therefore had to start reading old places instead of skipping them:
otherwise the only way past a dead server would have dropped what the live ones held.

The simulation then let a paused mover wake beside such a recovery. The move won, but the recovery had already rewritten the
old forwarding address to wait for its own, far higher round, so no checkout could follow. An address that still leads the
right way is now left alone. The planted bug for the lost write had at first gone uncaught in 300 seeds, because the
simulated operator recovered from the mover's own checkout, which is never behind.

**A backup followed the store into a recovery,** and so replaced the only readable history. Keeping the history across a
recovery would be best, but rounds jump by a billion and the index needs them consecutive. Setting the old backup aside
under its prefix needs permissions that the policy does not give, and erasure would never reach it. So `backup` refuses for
as long as the store's history begins at that recovery. An erasure ends that, as does the passing of the history's length.

**Output was copied after the opening,** so a mover that died there left it behind, and a second run saw nothing to do.
Listing all output inside the pause would cost a page for every thousand objects. It lists only the jobs whose records
changed since the last pass, or that are running. With a check of output added, the simulation then failed 2 runs of 164: a
runner had uploaded to the old place after the closing, followed, and committed. No mover can see that in time, so the
runner reads `head` after each upload, and sends it again if the store has moved.

The last pass has a price when the mover is far. In virtual time, with 80 running jobs that all share output, the longest
wait of any write over four seeds was 1.2 to 1.9 s for a near mover. From 200 ms away it was 2.8 to 4.8 s, against 1.6 to 4.5 s
when no job shares.

**Output that is damaged at the source** was left behind with a warning. Refusing to move would let one job's log hold the
records hostage, and leaving it out loses what is still readable once the old place is emptied. So it goes along as it is,
and readers get the same error there. It never replaces a sound copy in a backup.

**A move to another server restarted running jobs,** since no runner may follow it untold. Waiting for them could take hours
and would have to stop new claims, which pausing a queue already does. So it refuses, judged on the very `head` that it would
close. With every runner drained nobody is left to notice a dead one, so the mover revokes those heartbeats itself.

## What the simulation found

It moves stores on and back, kills and pauses the mover, ends some stuck moves by a recovery, tries to write
to a copy and to recover it, and leaves objects that only look like the store's. It found that a checkout two moves behind
could not finish the second, because it waited for the store to open before it looked for the place that was closed. It
catches twelve planted bugs.
