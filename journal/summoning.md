# Writers that need not win a race

## The problem

In 0.1.0 only a won swap could name a combiner. A swap from 200 ms away is open to rivals for a quarter of a second, so
beside one busy runner a laptop never won one, and nobody knew that it was trying. The same root stopped large writes,
which were judged afresh after each lost race. And when a far writer did win, it had lost often enough to name itself,
so everyone waited on its link: on the [reference fleet](reference-fleet.md) the median wait was 0.64 to 0.78 s.

Everyday visibility has 0.75 s at p99, of which polling takes about 0.35 s. A tenth of the commits come from far, so
nine in ten of those must land within about 0.35 s of their call. That leaves room for one trip to the bucket, and
none for a read first or a lost race.

## The options

| Design | How a waiting writer is noticed | Verdict |
|---|---|---|
| 0.1.0 (1325c1f) | It wins a swap | Starves |
| A combiner that always lists, and all writers post | Two listings under way, always | Not built. A rough trial tripled a near writer's wait, and the listings cost $350 a month. |
| **Summoned** (7f5afc4) | Every swapper in a busy log reads the bell, and the role ends when the inbox is quiet | Nobody starves, but a far write first races and loses. |
| **Standing** (3531d96) | The same, and the combiner then reads the bell for a minute. Near writers go past it. | Chosen |
| Numbered slots in place of the bell | The combiner reads the next free slot | Not built. Two writers that pick one slot cost the far one a second trip. |
| The proposal in the post's name | A listing alone | Not built. It puts users' data in access logs. |

The bell is the shorter chain. A GET costs a twelfth of a listing and takes 25 ms against 60, and the ring holds the
post, so "list, get, swap" becomes "get, swap". Its flaw is that a ring can be overwritten before it is read. So the
writer posts as before, at the same moment, and the combiner lists after a ring, at most twice a second.

We compared the two designs in virtual time first: 100 checkouts at the reference fleet's distances, the `s3` profile, 1% of
requests failing, and five minutes of everyday commits. Visibility there is the time until the round was stored, plus
a modelled poll every 0.33 s. Each cell has three seeds.

| Virtual time | Summoned | Standing |
|---|---|---|
| Call to visible, p99 | 1.38, 1.12, 1.17 s | 0.77, 0.73, 0.75 s |
| Wait for saved, p99 | 1.43, 1.19, 1.18 s | 0.79, 0.72, 0.77 s |
| GETs and listings of the inbox, a second | 8 and 2.4 | 30 and 1.9 |

Standing costs about $20 a month more. The summons is still what makes it safe from starving: it covers a store with no
long-lived process, the first far write after a quiet minute, and a standing combiner that has died.

## Large writes

| Option | Verdict |
|---|---|
| The combiner judges it in a thread | Kept only for 0.1.0's posts. The thread takes the interpreter from every other write, and an import cannot be posted at all. |
| The writer sends the digest's change with its post | Not built. The combiner could not put it right for a key that changed in between, since it lacks the old value. |
| **The writer judges it ahead, and asks for a turn** | Chosen |

Each key of a request is judged apart from the rest, and the digest is a sum. So the writer does the slow part against
one view, notes which keys change afterwards, and in its round rejudges only those. A property test compares that with
judging in the round. Since imports and rewinds already worked this way, they now share the path, and the second write
protocol is gone. A deletion by prefix is tried in the ordinary way first, and sent back if it meets over 2,000 keys.

## Keeping new changes from 0.1.0

A structure may gain fields within format 1, and old code ignores them. For a request that is fatal: an old combiner would
save a transfer and ignore its bound. So such proposals travel in a new field of the post, and the old field is left
empty, which 0.1.0 takes for a damaged post. A writer that finds a 0.1.0 combiner takes the role from it.

## Pacing a burst

0.1.0 kept a burst under the read limit by making each writer wait 0.6 s before it looked for its verdict. Now a
machine's writers share their looks, so the scarce thing is the post, which is one write and one read. These are bursts of
the whole fleet in virtual time, all near, where CPU is free.

| Step | All saved | Saved p99 |
|---|---|---|
| Shared polls, with the old wait | 3.19 s | 0.77 s |
| A wait of 0.3 s, and posts spaced to 3,300 a second | 2.85 s | 0.73 s |
| Two listings at a time for each shard, quicker second looks, and a head start on the spacing | 2.54, 2.56 s | 0.57, 0.61 s |

With the combiner killed, the p99 was 1.48 to 1.67 s. The first three in line watch `head` every 50 ms, and most of the
gap is the 0.42 s for which a live combiner may be silent.

Real processes were slower than that: 3.6 to 4.3 s on twelve machines of 8 cores. A profile of the combiner there shows
its rounds 0.13 s apart, against 0.07 s in virtual time, since one thread fetches, lists and judges. Its time goes to
fetching posts (two fifths), judging (a third) and parsing listings (a fifth). The next step would be one post for all
of a machine's writers, which we have not built.

## With real processes

The first seven rows are medians of three runs, with 1325c1f and 9a3f688 in turn on a quiet host of 32 cores unless
stated. The rest are not like for like: 0.1.0 ran once on
[a shared host](reference-fleet.md#1325c1f-on-the-reference-fleet), and the new code on 8-core machines.
[Older figures](older-figures.md) has the commands, ranges and targets.

| | 0.1.0 | Standing |
|---|---|---|
| A burst, all saved | 8.7 s | 6.9 s |
| The same, all near | 4.4 s | 5.5 s |
| The same with the combiner killed, saved p99 | 2.2 s | 2.7 s |
| A lone commit each second, p50 | 0.08 s | 0.10 s |
| The same every 1.5 s, side by side on a shared host | 0.10 s | 0.08 s |
| 64 tasks, commits a second | 570 | 631 |
| Transfers a second, by `transact` and by `at_least` | 36, and none | 37 and 544 |
| Everyday wait for saved, p50 / p99 | 0.78 / 1.82 s | 0.26 / 0.82 s |
| A far writer beside one that never rests | One write in 13 s | p99 1.65 s |
| The near p50 beside far, slow and exiting guests | 7, 4 and 3 times | 1.24, 0.96 and 1.61 times |
| 100,000 gathered puts; 10,000 leases | 10,000 saved; 60 kept | All |

The far writer no longer starves, but a near crowd on one host got slower, and `sustained` there fell from 1,648 to 1,261
a second. The burst kept twice as many cores busy, which virtual time could not show. We have not profiled that run.

On the twelve machines, b2c34c3 took 4.7 to 5.0 s for the near burst, which is slower than the earlier commits above. Its
`sustained` made 1,228 a second, where an earlier run had made 1,915. To learn whether the code or the
machines had changed, we ran four versions in turn on two such clusters, in opposite orders, with 15 s of `sustained`:

| Version | `sustained`, a second | Near burst, all saved | Its visible p99 |
|---|---|---|---|
| 296e577 | 2,014 and 1,851 | 3.76 and 3.86 s | 1.27 and 1.05 s |
| 92320e0 | 2,035 and 1,529 | 4.44 and 4.66 s | 1.65 and 1.45 s |
| b2c34c3 | 2,043 and 1,747 | 4.02 and 4.35 s | 1.48 and 1.20 s |
| b2c34c3 without c3fc53f's generous guesses | 2,345 and 1,676 | 3.76 and 4.13 s | 1.14 and 1.20 s |

So most of the drop was not the code: the same commit made 1,228 and 1,747 on the same machines minutes apart, though the
first run was twice as long. The generous guesses may cost the burst 0.2 s, but two runs each cannot settle that.

## Wrong guesses

The check of liveness draws fleets at random, with writers that never rest, write large commits, or are killed after each
write. It found most of these within its first hundred seeds.

- **We had a swapper read the bell during its swap,** and answer in a second round. A stream of scripts that each end
  after one write never answered, and kept a far writer out for 20 s. A new process now reads the bell with `head`.
- **We thought that the combiner need never ring.** A writer on a run at the same distance outraced it for 7 s.
- **A takeover always named the new combiner.** Two short-lived writers then took turns at waiting out each other's term.
- **A distance was the least of twelve requests.** In a burst those can all be listings, and a neighbour deposed the
  combiner for being slow. It is now 48.
- **We counted a crowd by who had posted lately.** Writers that wait do not post, so after a stall the combiner took
  1,400 of them for eight. Their patience shrank, and each challenger read the whole inbox before its swap, as it does for a
  small crowd. On a host short of cores that never ended: 15,000 jobs stopped at 8,500. Now a stall lengthens the
  combiner's memory, it asks in `head` for more time, and a challenger fetches nothing if it lists over 40 posts.
- **We thought a turn was all that a large commit cost the others.** Each of them then decoded and indexed it before
  its next small write, and beside 200,000 records their p99 was 7.1 s. Passing over it by its outline gave 2.3 and 2.8 s.
- **A flag went into `head` as `true` where a number belonged,** which no reader could decode. The simulation showed it
  as a store that nobody could join.

## What we left

- **Hedged swaps.** Two equal PUTs would cut a round from 66 to about 50 ms in the test store, whose latencies are
  independent draws. On S3, overlapping conditional writes to one key can both get 409, so the gain would be the
  model's and not the user's.
- **Contended transactions.** A function that reads a hot key must see its predecessor's result, and that takes a write
  and a read in the bucket for each one. Running it on a predicted value would show it records that no commit holds.
  `add` with `at_least` is the way to do such work quickly.
