# Combining: a thousand commits a second with no server

## The problem

One swap of `head` takes about 60 ms, and every loser reads and tries again. With direct swaps the burst (1,400 writers,
5,000 commits, 2,000 checkouts, the `s3` profile) saved 424 commits in 20 s, or 21 a second. It would take four minutes.
[baseline.md](baseline.md) has the repeated runs of that version.

## The options

| Design | Burst | Why or why not |
|---|---|---|
| Direct swaps with backoff (commit ffa1e7e) | 21 commits a second | One commit a round, whatever the load |
| A broker that writers connect to | not built | There is to be no server |
| **An inbox in the bucket, and a passing combiner** | **all saved in 4.4 s** | Chosen |
| The same, with proposals inside key names | no gain in the model; not built | It would spare a GET a commit, but puts users' data in access logs |

## How it got from 8.7 s to 4.4 s

Each row is one full-size run with every answer checked. The first is on one busy 32-core machine. The rest are on 20
machines of 4 cores, with the store on its own. Run-to-run differences are a few tenths of a second.

| Step | All saved | Saved p99 | Visible p99 | 503s |
|---|---|---|---|---|
| First version, one machine | 8.7 s | 4.6 s | 4.9 s | 5,929 |
| Followers stop decoding records; separate machines | 6.6 s | 2.8 s | 3.1 s | 5,309 |
| Writers wait by the square root of the crowd | 5.5 s | 2.5 s | 2.5 s | 4,279 |
| The same again, when every checkout's tail filled mid-burst | 7.2 s | 2.9 s | 4.1 s | 7,473 |
| Tidying waits for calm; a combiner is named sooner; listings look back by time | 4.8 s | 1.3 s | 1.5 s | 0 |
| Quicker polls for small crowds, made for everyday peaks | 5.3 s | 2.0 s | 2.7 s | 6,024 |
| An uncounted crowd is taken to be large; a cheaper first round | 4.4 to 4.6 s | 1.0 to 1.2 s | 2.6 to 2.7 s | 1,307 to 1,945 |
| Retries within one spike count as one failure (40M records) | 4.4 s | 0.9 s | 1.8 s | 1,719 |

**The limit is the bucket's 5,500 reads a second, not the swap.** A commit costs the combiner's fetch and at least one
poll by its writer. S3 has no priorities, so once writers poll too eagerly the combiner's own fetches get 503s, and
everyone waits longer and polls more. The cure is to wait *longer*: `head` publishes the size of the crowd, and a writer
sleeps long enough that its first poll finds its answer. At 1,400 writers that is 0.6 s, though the proposal has
usually landed after 0.25 s.

**Nearly all the throttling is in the first half second**, before anyone knows how many writers there are. A trace of
every swap showed eight rounds in a row, each with about 80 losers, before a writer that had lost twice finally won and
named itself. Newcomers kept winning, since the losers' rereads were being throttled. Now a writer also names itself
when three other writers' rounds are within a quarter of a second, and that takes three or four rounds.

## Wrong guesses

- We expected the combiner's CPU to be the limit. It spends about 0.25 ms a proposal, so under half a core at the peak.
  It was the *followers'* CPU that hurt: half of it went on indexing changes that nobody read, because waiting for a
  round opened a view. A further fifth was the benchmark itself compiling a module in every process.
- We made small crowds poll sooner, which cut the everyday peak's p99 wait from 0.89 s to 0.49 s, and did not rerun the
  burst first. Every burst begins as a small crowd, and it got worse. Hence the "uncounted" crowd.
- We took frames' times to be good to a few milliseconds. They come from `Date` headers, which have whole seconds, and a
  poll once a second samples the same phase for ever. Quiet logs looked busy, and needless combiners made 910 listings a
  minute. Filling in the fraction from the local clock when it agrees, and listing one shard for a small crowd, left 253.
- We let a writer that had waited long depose the combiner. After a stall all 1,400 had waited long, so each successor
  was deposed before it had read the inbox: 20 commits a second, for ever, with cores idle. The one-minute run found it;
  no burst lasts long enough. Now each combiner gets a full term.

## What a slow link showed

A chaos run on a starved machine saved 15 writes in 50 s, well after its faults had ended. All our tuning had been at
S3's usual latency, so we added a fixed delay to every request on the virtual bucket, with 100 writers.

| Added to each request | Commits in 40 s, before | After |
|---|---|---|
| 0.3 s | 2,630 | 2,652 |
| 0.7 s | 908 | 1,281 |
| 1.5 s | 26 | 630 |
| 3 s | 0 | 209 |

We guessed that fixed timeouts and a fixed patience were the cause. Making them follow the latency helped at 0.7 s and
did nothing at 1.5 s. A trace of one writer showed it only ever *reading*: it shared whatever poll was under way, and
once a poll takes longer than the interval, the follower always has a ranged one under way. It never saw all of `head`.

Two more faults surfaced on the way. A combiner with no writes of its own served a single busy writer for ever, at 5
commits a second where that writer alone makes 14. Once it stepped down, that writer's back-to-back swaps kept a rival
out for up to 143 rounds, and 229 on a slow link, since a rival must read first and then backed off for longer each
time. With an opening every fourth round, and no growing backoff after lost races, the worst of 40 waits is 19 rounds,
and 34 on the slow link.

## What it costs

A commit through the inbox takes about 0.3 s against 0.1 s directly, and two PUTs against one. So combining starts only
under real contention and stops 0.35 s after the inbox falls quiet. In an everyday peak the median wait is therefore
0.3 s: a GET, a PUT, a LIST, a GET, a swap and a poll, in series. We found no way to shorten that chain without
putting data in key names.

## Contended transactions

Combining does not help a read-modify-write on one key: one wins each trip, and the combiner's own process wins most.
After two conflicts a transaction takes a ticket, which is a record, and tickets are served in commit order. Sixteen
writers then get 7 to 10 commits each where all get 4.7 a second. That is slow but fair; `add` does 561 a second.

A transaction that dies or stalls during its turn holds up the next for 3 s. A slow function keeps its turn for up to twice as long as its
last run took, unless it blocks the event loop.
