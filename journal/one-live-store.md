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

These are single runs at the `s3` profile on a busy machine, with the test store on loopback. Each cell gives the command,
the blocking API and the async API, in seconds.

| | 4 million records, 257 MB | 40 million records, 2.6 GB |
|---|---|---|
| First backup | 4.7, 4.2, 5.0 | 20.0, 19.0, 18.4 |
| The next, 20 commits later | 1.3, 0.7, 0.7 | 1.3, 1.2, 0.9 |
| Move to an empty prefix | 6.1, 5.8, 5.2 | 20.8, 20.9, 20.4 |
| `recover --to` a backup | 6.1, 7.2, 6.9 | 32.2, 34.0, 33.6 |

## What the simulation found

It moves stores on and back, kills and pauses the mover, and writes to a copy. It found that a checkout two moves behind
could not finish the second, because it waited for the store to open before it looked for the place that was closed. It
catches seven planted bugs, each within six seeds.
