# A follower on a full link

## The problem

The far site's 200 laptops share 300 Mbit/s, which is 187 kB a second each. In a burst that link set the time, and under
a lasting load c3467f6's far laptops downloaded 1.7 times what the office's did. [Exact polls](exact-polls.md) had not
been tried there. In virtual time, on a link of that size, they were no better:

| The log, as a share of the link | 0.2 | 0.5 | 0.7 | 0.85 | 1 | 1.5 |
|---|---|---|---|---|---|---|
| Bytes over the log's, before | 1.8 | 1.3 | 1.8 | 1.6 | 1.9 | 2.2 |
| After | 1.07 | 1.02 | 1.02 | 1.03 | 1.04 | 1.06 |
| Lag at p99, before, s | 1.4 | 3.8 | 17 | 20 | 38 | 58 |
| After, s | 0.9 | 1.5 | 3.2 | 6.8 | 10 | 22 |

These are medians of three runs of 25 s, with five near writers, and a far follower that also writes without a pause.
The lag is that of its position. Waste feeds itself: it lengthens a poll, and a longer poll misses more of `head`. So two thirds of a link was enough to fall off.

## Where the bytes went

Traces of one follower showed six causes. They were mended in this order, so each figure includes those above it.

| Cause | Remedy | Bytes over the log's, at 0.2 to 0.7 |
|---|---|---|
| The origin moves about once a second. A late poll's old offset gave the wrong bytes, and so did the offset in their trailer, which was a second old on arrival. | A process whose replies are large, and which is 0.8 s late, first glances at the header. That replaced a state in which it read all of `head`. | |
| The first and last segments overlapped the copy and `head`. | Only the range that is lacking is read. The next chain in `head` vouches for it, and any failure takes the whole object. | 1.1 to 1.6, for both |
| One small reply let three polls overlap, and each fetched the same rounds. | The largest recent reply counts, and the limit is 4 kB, not 16. | |
| A lagging laptop read all of `head` to look for upkeep, and then merged segments and took snapshots: 15 MB in one trace. | A look reads only the index, and a process that is behind leaves chores to others. | 1.02 to 1.17, for both |
| A crowd's rounds are sealed 256 kB at a time, so the origin moved to its announced place and, a round later, again. | A busy log makes one move. The combiner uploads up to a fifth more. | 1.01 to 1.02 |
| A restore was chosen as if bytes were cheap, and fetched 7 MB in place of less log. | Where reading `head` takes over a second, only bytes count. | At 1.5, the worst run fell from 1.97 to 1.06 |

We had expected timeouts to be a cause. None was: bytes that move buy time. We had also thought of the double move as
the follower's to cure, and it was the cheapest to mend at its source.

Two other designs were not built. Keeping a wrong reply and fetching only the gap before it has the same race, with more
code. Following only segments has no race, but never reaches `head`, so nothing would be confirmed.

## Fewer bytes for each commit

A typical commit in a round of 200 took 89 bytes: 66 of body, 16 of id, 6 of marks and 1 of verdict.

| Change | Bytes saved | The combiner's cost, for each commit |
|---|---|---|
| **A zstd block for each column**, so that keys and values get their own codes | 5.4 | None |
| **Level 7, with matches of at least 6 bytes** | 5.2 | 2.3 µs |
| **Ids' first halves in a table**: a round has few different ones | 6.7 | Under 1 µs |
| **No marks past 128 changes** | 6 | None. A reader expands such a round to search it, and indexes the tail sooner. |
| Level 15 | About 2 more | 50 µs, a quarter of its time. Rejected. |
| Keys sorted | About 3, and the order costs as much | |
| A Bloom filter for marks | 3, not 6 | Not built |

It is now 66 bytes, and the far link carries 2,840 commits a second, not 2,130. The level was chosen on the benchmark's
records, whose keys are mostly hex, so others may gain less. The keys and values alone now take about 52.

A lone round is still 322 bytes. An office laptop's everyday download was 2.1 kB a second in a fleet of 200: half of it
the store's headers, 990 bytes of rounds and trailers, and 75 of whole reads for upkeep, which are now gone. A frame
header of varints and a shorter trailer would save about 3%, and were left.

## On real processes

`sustained --writers 210 --link-share 0.15 --rate 1900 --seconds 12` gives 30 far laptops the reference fleet's share of
a link. It ran three times each, in turn, on one quiet host.

| | Before both | After |
|---|---|---|
| Bytes for each commit: office; far | 95; 100 to 106 | 72; 73 to 74 |
| A far write's wait, p99 | 2.0 to 3.7 s | 1.2 to 1.4 s |
| Visible at the far site, p99 | 1.9 to 2.8 s | 1.06 to 1.09 s |
| All checkouts' CPU | 145 to 161 s | 147 to 165 s |

With `--link-share 0.1 --rate 2300 --seconds 20` the log is 1.2 times what the link carries. Both sides have the smaller rounds.

| | Before | After |
|---|---|---|
| Bytes for each commit: office; far | 75 to 77; 130 to 144 | 70; 73 to 75 |
| Visible at the far site, p50 / p99 | 26 to 28 / 39 to 42 s | 4.3 to 4.8 / 16 to 18 s |

No write ended unknown in either. The link itself demands a lag of 5 s by the end, and the rest of the p99 is batching. A poll
fetches all that is lacking before it confirms anything, so polls grow longer while the load lasts, and a commit that just
misses one waits for two. A read of a copy that is older than `max_staleness` then waited for the poll under way *and* one of
its own. Now the one under way will do, if it was sent recently enough before the call. At 1.2 times the link, in virtual time,
that took the p99 from 27 to 28 s down to 17 to 20, and at 1.0 it gained half a second. Showing rounds as they arrive would
do better, but only for readers that accept any staleness, and was not built.

## What remains

A lease needs a `head` that was read within twice its TTL, since renewals alone cannot show that a grant is still open. In
the first table's runs a holder with a TTL of 10 s lost its lease in 7 of 18 before, and in none after. But it did in some
earlier runs with the link overloaded, and a load that lasts will outrun any TTL.

## Which polling heuristics pay

Runs on a busy host differ by more than these gain. So one `everyday` run gave each variant to a quarter of 200
machines, which then saw the same commits. The host was full at times, which set every p99 at about 1.2 s.

| | Visible p50 / p95 | An office laptop's polls a second | A far laptop's bytes a second |
|---|---|---|---|
| All three | 0.388 / 0.704 s | 2.70 | 1,091 |
| No quicker polls in a peak, and 4% more otherwise | 0.414 / 0.793 s | 2.73 | 996 |
| No quick retry | 0.387 / 0.791 s | 2.66 | 1,099 |
| No overlap | 0.388 / 0.737 s | 2.67 | 896 |

All three stay. The slowdown in a crowd and the machines' shares have not been tried by themselves.
