# Records on demand

## The problem

A runner on an empty disk downloaded the whole store before its first read: 3.17 GB and 15 s for 40 million records. Format 3 can be checked
piece by piece from `head` down, so a reader need not. But a copy that lacks records is a new way to take a failed read for an absence.

## What the copy is

It is one published snapshot, whose tables stay in the bucket, under the log since. Only this design was built.

| Option | Why not |
|---|---|
| Sort the tail into local runs, as a full copy does | Others' large commits would have to be fetched to be sorted, and a layer with the same changes is published within a minute anyway. |
| A second, ordinary copy for the kept prefixes | It spares their download after each new base. But it has a position of its own, and no digest covers a part of the records, so a wrong fold would never be found. |

So it shortens its tail, and erases, in one way: it moves to a newer snapshot. The price is that it fetches again its kept share of each merged layer and rewritten part.

Fetched pieces lie at their own offsets in sparse files, and nothing lists them. A piece is held if and only if its bytes pass the checksum in the pointer that led to it.
Holes, torn writes, eviction and damage are then one case, and the cache needs no lock and no fsync. History and rewinds, which had their own reader by ranges, now use this one.

## How a read waits

Records are read from plain functions in dozens of places, the judge among them. A third return value would have been one more thing for each to get wrong, and making them
async would have slowed full copies. So a miss is an exception, a kind of `Unavailable`, that says what to fetch. Off the event loop the view fetches and goes on.
On it, the caller fetches and runs the read again.

A caller that knows nothing of this fails loudly. The simulation found one: a runner read its job's record straight from the copy, and the miss ended it. That broke 32 of 500 seeds, nearly all by
a needless start or a spent job, and none by a wrong answer. A user's transaction could catch the exception and go on as though the record were absent, so its view notes each miss, and that run is thrown away.

A proposal whose old records are missing is left out of rounds until they come, as one with an attachment is. Fetching inside the round would let one bad object stop every writer.

## Wrong guesses

- **That the system records are small.** Every copy holds them, but for ended jobs, so that leases and queues need no change. But layers keep deletions, and each job leaves three there: by arithmetic, 30 MB for
  each join at 500,000 jobs a day. Layers cannot drop them, since a copy may lay one over any round inside it. So a manifest also lists those records alone, and holds them if they are under 256 KiB, which saves a round trip.
- **That a view whose parts are collected may simply fail.** A checkout can be current and still rest on an old snapshot, so a plain `scan` could fail half way. If the newer snapshot stands within the view's tail, its tables give the same
  records, and the view now goes on with them.
- **That refusing `recover` is enough.** Its advice was to join in full, which needed `head`. A fleet with no full checkout could not have recovered. `join --fetch-only` fetches the rest at the copy's own position. At first any plain join that failed did so, [even a refused one](bugs/fetch-02-refused-join-writes.md).
- **That large filters are not worth fetching.** A record that had been read before then took 93 to 107 µs, against 33 to 36 in a full copy. A filter is now fetched once doing without it has cost as much. Together with
  not raising an error for each look in the wrong file, that gave the figures below. The two were not timed apart.

## Measurements

From scratch scripts on a busy shared host, once each unless a range is given. The store had 2.1 million records in about 100 MB, four layers, and eight attachments in its tail, at the `s3` profile. Reads were compared with a full checkout's.

| Work | Time | Requests | Bytes |
|---|---|---|---|
| Join | 189 ms | 7 | 24 kB |
| Join, keeping 100,000 records | 279 ms | 27 | 5.7 MB |
| The first `get`; one in another part; one near that | 181; 143; 32 ms | 13; 6; 1 | 36; 18; 3 kB |
| `get_many` of 2,000 scattered keys | 1.9 s | 1,740 | 17.5 MB |
| A scan of 2 million records; again; in a full checkout | 3.4; 1.3; 1.1 s | 254 | 94 MB |
| A lone `put` of a key not yet read; in a full checkout | 202 to 227 ms; 58 to 117 | 8 to 23 | |
| `get` of a record read before; in a full checkout | 36 to 46 µs; 32 to 37 | 0 | |
| `get` of a kept record; in a full checkout | 31 to 39 µs; 36 to 37 | 0 | |

On the virtual bucket, following 800 batches of 1,000 records outside its prefixes cost it 0.6 MB, with four moves to newer snapshots, and a full checkout 95 MB. That was with its upkeep off. With it on, it took 19.8 MB
against 79, of which 18 MB were tables: the store grew ninefold in that run, and it did some of the upkeep.

A full checkout made the same 6,196 requests before and after the change, for 1,500 commits that another followed and read. In five alternate runs each took 1.7 to 2.3 ms of CPU before, and 1.6 to 2.3 after.

## Checks

`simulate --on-demand` has some or all checkouts join so, with fetches that fail in each way and a cache that is spoilt. Seeds 0 to 499 passed. After other changes had moved their timing, one of 200 found [fetch-01](bugs/fetch-01-awaited-scan-misses-after-a-collection.md). It catches five planted bugs: a false absence in a table, in an attachment and after a failed fetch, a short scan,
and a precondition that wrongly holds.
