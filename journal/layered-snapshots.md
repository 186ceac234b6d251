# Layered snapshots, and format 3

## The problem

A snapshot uploaded every part that had a change, and an hour's scattered writes touch every part. At 2 million large records,
1.6 MB of changes cost 160 MB. So snapshots were rare, and whoever started on an empty disk had most of a day's log to replay.

A layer, the log sorted by key, costs only the change. But it brings two difficulties:

- Its maker cannot check it. The digest counts the records that a change replaces, and those are in the base.
- It covers deleted values and does not remove them, while erasure rests on the oldest snapshot holding none.

## History begins only at a base

One rule answers both. A base is the old kind of snapshot: folded from a local copy, checked against the digest, with nothing covered.
So the log under every layer is kept, a repair can always go round a wrong layer, and the trail, local purges, backups and
recovery kept their meaning.

| Option | Why not |
|---|---|
| Mark a layered snapshot as checked, and let history begin there | It still covers deleted values, so the base must be rewritten all the same. |
| Rewrite the base at the old end, when history passes a layer | It would keep one base in place of seven, and make none in a store's first 14 days. But it needs as many rewrites after that, each must download the old base, every later manifest must be rewritten, and a join gets 14 days of layers. |
| Rewrite single parts as their layers grow | With scattered writes all parts fall due together. |

These three were reasoned about, and not built. The price of our choice is that the rewrites for erasure are made 14 days ahead, so
they are paid from the start. They come every sixth of the history. A seventh, the old spacing, would come to about 43 bytes for
each changed (arithmetic), against a target of 40.

Frequent layers needed three more rules:

- **A base replaces layered snapshots that are later than it.** Otherwise one that takes minutes would lose to a layer every time. That
  could undo the `snapshot` before an erasure, so the index remembers the last layered round, and the erasure makes its own base.
- **Layers rest only on the newest base.** Otherwise a slow one would bring an erased base back.
- **A layered snapshot replaces earlier ones in `head`.** Two stay, so that an import which builds on one has time to land.

A layered import or rewind does overtake a base, which then starts again. So an import makes a base itself once the layers are as large
as the last. A store that is rewound more often than a base takes to upload would still get none.

## Reading a layer back

A wrong layer misleads whoever restores from it, until they fold or `verify`. At first nothing checked it sooner.

| Option | Verdict |
|---|---|
| Work out its digest | Not built. It needs a block of the base for each scattered key, and the maker's copy may have folded those away. |
| Have each restore recount | Not built. Every catch-up would cost the whole store. |
| Read the new tables back, and compare them with a second sort and merge that share no code with the first | **Chosen.** |

With 21,600 changes, `snapshot` took 0.24 to 0.26 CPU-s without the check, and 0.25 to 0.43 with it, three times in turn on a busy host.
It misses a fault in memory between decoding a round and sorting it, as one in a combiner's could already put a wrong value in the log.

## Merging

Modelled, with no key written twice: the times that each byte is uploaded, and in brackets the most layers. 360 layers are about two
days of the everyday load, and 5,760 are two days of one every 30 s.

| Rule | 48 layers | 360 | 360, one of them 120 times as large | 5,760 |
|---|---|---|---|---|
| Merge a layer once the newer ones are as large | 3.4 (5) | 5.3 (8) | 4.6 (8) | 8.5 (11) |
| Or three times as large | 2.3 (7) | 4.3 (13) | 3.2 (12) | 5.6 (18) |
| The same, but at most six | 2.6 | 4.5 | 3.7 | 24.8 |
| At six, merge those within twice each other's size | 2.3 | 4.2 | 7.0 | 16.0 |
| **At six, merge those that were merged least often** | 2.3 | 4.2 | 4.4 | 8.3 |
| The same at eight | 2.7 | 3.4 | 3.6 | 6.2 |

We had expected to merge by size. Under a bound, each such rule ends by rewriting one large layer again and again. Six were kept
rather than eight, since each slows a short scan.

## Measured

On four cores of a busy host, with `--large-records` at the `s3` profile. Nothing ran at 40 million records.

| Benchmark | Before | After |
|---|---|---|
| `snapshot --records 2000000 --changes 21600 --writers 4 --gap-s 0.2 --seconds 10`, three times in turn with 0.2.3 | 160 MB, 4.5 to 4.9 CPU-s, 206 MB of memory | 1.8 MB, 0.6 CPU-s, 49 MB |
| `aging --records 2000000 --commits 360 --checkouts 1`, a 1 in 20 scale model, once: snapshots' bytes for each changed, over 30 days | 76, at 454bce2 | 35 |
| The same, in the first 14 days | 72 | 32 |
| `aging --records 4000000 --hours 55 --checkouts 1`, once, which makes no base | | 1.6 |

The last makes a layer each hour, and its keys repeat. Layers of 512 KiB would be merged nearly twice as often, by the model above.
Commits during a snapshot were no slower than before it, but there were only 14 to 39 of them in each run.

## The manifest

It is one object, written whole for each layer. With made-up references, that is 36 kB for the 346 tables of 3 GB, and 356 kB for the
3,444 of 30 GB, which take 3 ms to encode and 2 ms to decode. A list of the base's parts in an object of its own would spare most of those bytes. But every reader,
the collector, backups and recovery would have one more object to follow.

## When each is due

| Kind | Uploads | Is due |
|---|---|---|
| A layer | What changed, and some earlier layers again | For each 512 KiB of log, and at most every 30 s |
| A base | Each file of records that has a change, which is often the whole store | When the last base is older than a sixth of the time that history is kept (56 hours by default), or the layers reach half its size. The log or the layers must also have grown by 1% of its size, and by 2 MiB. |

A base is also due, however little has changed, if the last base has layers on it and is older than both 14 days and the time that history is kept. In a store with [files](../docs/files.md), a sixth of that is enough, with or without layers.

A store under 4 MiB has no layers, and gets a new base whenever its log has grown enough.

## Who does it

A checkout waits 3,000 times as long as its distance from the bucket exceeds 35 ms, so nearer ones go first and nobody has to
know who is up. A first version called a layer overdue at 2 MiB of log. By reading, every command that wrote so much would then have made
it before exiting, even beside followers. Now the log must also have lain for ten minutes.

Running the older tests with every snapshot layered showed that a daily `snapshot` and `gc` no longer moved a quiet store's history. So
a snapshot that is asked for is a base if the last is a sixth of the history old, and a `gc` with a shorter history makes one for next time.
That run also found [trail-01](bugs/trail-01-recovery-cuts-the-live-trail.md).

## The rest of format 3

- **An older store is only read until `upgrade`,** as with format 1. Writing both would have needed two writers of snapshots and of `head`.
- **The trailer's checksum covers the format.** A poll meets no envelope, so 0.2.3 might otherwise have applied later rounds. Real
  processes of c3467f6 and of 0.2.3 were upgraded under five busy writers, once each. They stopped within 7 s, and no saved write was lost.
- **Attachments of over 500 keys have pages, a filter and an index,** for readers that fetch on demand. A filter in the note would be uploaded
  with each swap of `head`: 15 kB for 10,000 keys. In the object it costs followers 2 bytes a key. Pages alone changed the size by −4% to +5%,
  and took 1.4 to 2.4 times as long to encode. Copies still index these whole, or a get would decode a page of each.
- **Frames have 16 more bits for flags,** taken from the count of decisions, so old frames are valid as they are.
- A table of dates and commits needs no room in `head`: it can be a system record.
