# An empty inbox, shared posts and a deputy

## The problem

A crowd had three limits that no faster CPU would lift. Decided posts stayed for an hour, which slows MinIO's listings and would stop
a directory bucket's. A post for each commit cannot pass S3's 3,500 writes a second. And a combiner's death cost 1.8 s at p99.

Nothing here ran on separate machines. There were two stand-ins:

- **Virtual time:** the product on the simulated `s3` profile, where CPU is free. Seven in ten writers share machines of 14, and each waits
  for one put before its next. Rates are over 1.5 s, after 2 s of writing. It gave 3,455 a second where twenty machines had given 3,061.
- **A scale model:** 250 real checkouts on four cores of a busy host, all near, with the pace of posts and looks cut to an eighth.

## The inbox

| Option | Verdict |
|---|---|
| Delete every post at once | Right for a directory bucket. On S3 Standard each key is a write, so it would halve the best rate. |
| A folder for each range of rounds | Not built. An unsorted listing would still give half a folder of decided posts, and two folders near each boundary. |
| **Delete within what posts leave of 2,400 writes a second, and start listings after the rest where that is possible** | Chosen |

After 30 s of 64 writers on MinIO, the inbox held 1 object, against 10,496. The rates were 360 and 373 a second, so at that size deleting
gains nothing yet. A large crowd's backlog beyond 10,000 posts still waits for collection.

The bell may now name a deleted post. A racer would have tried that ten times and then thought itself deaf, so it stops once the log shows
the id to be decided. A post that wants an answer used to hide its id, and now has an odd suffix instead.

A test that had passed by one segment then failed, and showed an old bug. A crowd's combiner is nearly always uploading the next segment, so
it seldom saw that it had sealed the last, and merged only by chance.

## One post for each machine

[The first try](crowds.md#one-post-for-each-machine) gained 5%. This one waits 15 ms, not 25 to 55. Only the carrier looks for
the verdict, which wakes the others together, so they share their next post too. And `head` says how many posts are carried, so that
laptops get the writes that are saved.

| | A post each | Shared |
|---|---|---|
| Virtual time, 1,400 writers: commits a second | 3,455 | 4,797 |
| Its posts stored, a second | 3,491 | 1,832 |
| Its mean wait in the cloud; on a laptop | 0.39; 0.41 s | 0.30; 0.27 s |
| Scale model, `sustained`, two runs: commits a second | 361, 377 | 451, 449 |
| The same at `harsh`, one run, with its cores full | 319 | 319 |

The right column also has the deputy. A cycle of post, listing, swap and poll has a floor of about 0.25 s, or 5,600 a second.

**A fenced write is never carried.** Its lease is checked as the request leaves, and only its own process can do that. So a crowd of jobs'
commits gains nothing. A process must also have stored a post in the last 30 s, or it could write by a neighbour's rights.

We weighed a receipt from the carrier. It would cost every passenger a wake, where a timeout of half a second and eight rounds costs one only
after a fault.

Below the write limit, sharing is a trade. So it begins at 320 writers. MinIO, which ran on the same four cores, gained from 40 (e80a18c).
That was taken out: it went by the `Server` header, and a crowd of one machine then sent no post that a listing alone could read.

| Commits a second | A post each | Shared |
|---|---|---|
| Virtual time, 60 writers | 270 | 245 |
| MinIO, 64 writers on four machines, three runs of 9 s | 196, 399, 273 | 307, 465, 531 |

## The deputy

| Virtual time: saved p99 after the fault, s | 200 writers, killed | 200, listings hang | 1,400, killed |
|---|---|---|---|
| Whoever is first in line claims the role, and then lists | 0.99, 1.12, 0.90 | 2.83, 2.85 | 1.71 |
| The first three in line list when a claim is nearly due ([patch](deputies-by-rank.patch)) | 0.99, 1.12, 0.71 | 1.31, 1.50 | |
| **`head` names a deputy, who always lists** | 0.69, 0.77, 0.68 | 0.82, 0.70 | 0.75 |

In both new rows a combiner resigns when its listings hang. The middle one costs nothing until a fault, but in two runs of three it
changed nothing: a writer in a crowd looks too seldom to notice the silence in time. A named deputy doubles a crowd's listings, from 153 to
311 a second, and its reads of posts. A calm log has none.

## A burst's first second

On a host with no spare core, the crowd was announced after 0.6 to 1.6 s in most runs, with a few dozen commits saved by then. The new combiner's
rounds took 0.2 to 0.5 s for under 20 ms of CPU, while waiting writers looked, rang and posted again.

| Change | By itself, in the scale model's burst |
|---|---|
| Until a crowd is announced, fetch 16 posts at once, not 128, since each needs a new connection | Announced after 0.6 and 1.6 s, against 1.3 and 3.5 |
| A writer whose own timers run late looks, posts again and claims later | All saved in 2.8, 2.9 and 3.0 s, against 3.7, 3.3 and 3.3. The floor is 2.2. |
| A first look comes no sooner than recent ones that found nothing | Not timed here. In `sustained`, members spent 24.7 s against 28.0, and virtual time rose to 5,013 a second, in one run each. |
| The sequencer is loaded when a checkout begins to follow | It was 6% of the first second's CPU |

A first write also reads `/proc` for the leases above it, which is 13% of that second. We left it, since doing it sooner changes when an orphan's
ancestors are noted.

## The combiner's CPU

Two processes posted 3,000 typical commits a second to one real combiner, on 100,000 records. Its thread spent 139 µs on each. That is
not comparable with the 260 µs that was inferred on 40 million. With two thirds carried and a profiler on, it spent 164:

| Work | Share |
|---|---|
| Requests for posts and listings, and the event loop | 33% |
| Reading the records that are replaced | 18% |
| Judging and encoding the round | 15% |
| Decoding and unsealing posts | 10% |

So 4,500 a second would take about three quarters of a core, and we left it there. *Wrong guess:* that sharing would spare the combiner. A GET costs
about what the names that it replaces did. On one host the limit is the followers' CPU, and a waiting writer's search for its verdict is under 1% of that.
