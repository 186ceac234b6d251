# Posts that a listing can read

## The problem

With format 2, a near burst of 5,000 commits took 3.5 to 4.4 s against a floor of 2.4 s, and `sustained` saved 1,875
commits a second. The combiner's thread was full, at about 500 µs a commit. Its profile: fetching posts 48%, judging 30%,
listing 13% and the garbage collector 8%. One GET for each post also used the reads that S3 allows, so the bucket
throttled the writers' polls.

## The options

| Design | Verdict |
|---|---|
| A GET for each post | Above |
| One post for each machine | [Built later](crowds.md#one-post-for-each-machine). A rough trial gained little in a burst, and added 0.2 s to the p99. It does nothing for laptops. |
| Writers send the old records along, to spare the combiner's reads | Rejected: a verdict would rest on a writer's copy. |
| The post in its name, in the clear | Rejected [before](summoning.md#the-options): names reach access logs, which no erasure reaches. |
| **The post in its name, encrypted** | Chosen |

The key is in `head` alone. It changes at each collection, and goes when the role does, so an access log holds only
ciphertext whose key is gone. The object still has its body, so a name that does not open costs one GET and nothing else.
A `/` every 240 characters suits servers that make files of names. The cost is one more dependency, `cryptography`, which
takes 15 ms to load. So a process loads it only once it has been open for a second, and a short command never seals.

## Measured

Twenty machines, 40 million records, all near. The three variants ran in turn, each after two small writes. They differ
in one line, at 77a474a.

| Names are sealed | All 5,000 saved | Visible p99 | Requests throttled |
|---|---|---|---|
| Never | 5.46, 4.81, 4.79 s | 1.66, 1.06, 1.28 s | 2,690, 1,815, 1,427 |
| Unless 1 to 7 are writing | 4.03, 3.68 s | 1.61, 1.24 s | 0, 0 |
| **Whenever a combiner stands** | 3.77, 3.40, 3.20 s | 1.30, 1.07, 0.94 s | 1,647, 0, 0 |

"Never" is slower here than the first figures above, since writers now post at a pace that assumes no GETs. The middle row
loses because a burst begins in a calm log, so its first thousand posts are unsealed.

**Reading ahead** came next. A combiner spent 35 to 60 ms of each round reading the records that its proposals replace,
and then sat idle during the swap. It now reads them as each post arrives, and keeps them across its own rounds. Building
a round takes 5 to 10 ms. `sustained` for 10 s went from 1,947 to 2,441 a second, in one run each, and its second five
seconds from 2,488 to 3,058. A rough trial had found no gain from this, when fetching still filled the thread.

## Wrong guesses

- One early run collapsed to 9.3 s, with the test store 0.8 s behind. We blamed the writers' resends and looks, and slowed
  both. Bursts got no better, and a far writer beside short commands starved for 3 s, which a test caught. Both came out
  again (70ef70b). What stayed is cheap: a claimant lists one short page, and looks do not overlap on a slow bucket.
- Six runs in a row were then slow at their start, and we suspected the long names. The likelier cause was the run before.
  A burst whose writers all exit leaves `head` large, and the next burst's racers all read it whole. With two small writes
  between runs, the 412s fell from 260–580 to 100–200. That case is real for short commands, and is not mended.

## What is left

The first 0.5 s of a burst lands under 100 commits: the role must be won, the crowd counted, and the first large round
builds without reading ahead (50 to 200 ms) and meets a full garbage collection (80 ms).

## What a review found

No wrong verdict, but three ways to outlast an erasure, each now a test.

- A backup copied `head` with its key, which opens every name up to the next collection. It now drops all of `Combining`.
  The place that a store has left keeps the key with its last commits: erasure does not reach there anyway.
- A post is named for a round up to 28 ahead, so a collection took it for newer than the history and spared it for a
  minute. It now goes by the round in its first id, which is never ahead.
- The kept records held one view for as long as the crowd lasted, or for ever once the combiner was deposed, and a view
  keeps its files. They also outlived a repair. They are now dropped with the role, and whenever the copy's tables change.

The simulation had never kept a record, since its crowds are under 40. A third of its seeds now call two writers a crowd.
