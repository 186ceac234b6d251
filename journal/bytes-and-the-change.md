# Bytes follow the change

Followers of 0.1.0 downloaded 13 to 28 times the log, which cost more than their requests. A poll asked for 32 kB, and
read all of `head` if that was too little. Faster polls would have made it worse.

## What a poll asks for

The layout of `head` had to stay, so we compared ways of reading it, in virtual time and at a poll every 0.36 s. *Quiet* is
two small commits a second with a peak each minute. *Burst* is about 700 kB in 4 s, read by 20 far followers that share a
tenth of the far site's link. Bytes include 280 for each reply's headers.

| Policy | Quiet: bytes, office / far | Quiet: far p99 | Burst: bytes over the log | Burst: p99 |
|---|---|---|---|---|
| All of `head` | 32 / 32 kB/s | 0.56 s | 2.4 | 5.4 s |
| A generous guess, then all of it (1325c1f) | 26 / 26 kB/s | 0.56 s | 2.4 | 5.6 s |
| A small guess, then the lack or the gap (32751eb, with the later estimate of growth) | | | 1.8 | 4.4 s |
| **The same, but a glance first on a full link** (32d40ec) | 3.2 / 3.5 kB/s | 0.75 s | 1.35 | 3.5 s |
| That, guessing a round less | 3.2 / 3.2 kB/s | 0.87 s | | |
| That, guessing a round more | 3.5 / 3.9 kB/s | 0.69 s | | |
| With hot polling, and the larger far guess below (c3fc53f) | 3.8 / 5.3 kB/s | 0.81 s | 1.38 | 4.0 s |

We expected fetching only the gap to matter most in a burst. It did not: the waste there came from guesses that were too
*long*, such as 315 kB asked for just after the burst had ended, when 32 kB were lacking. A glance at the header gives the
exact lack for one round trip, and with it the gap changed nothing in this trial. The gap serves followers that have been
away for seconds, whose first reply is worth keeping.

Small guesses have a price. The first poll of a peak is always short, and a far follower pays a second round trip for it.
On separate hosts that was the largest part of the tail. So far followers now guess six rounds, up to 4 kB,
and a hot log's polls ask for 4 kB extra. In virtual time that took the far site's p95 from 0.88 to 0.80 s, for about
1.3 kB a second more; a guess that is never short gave 0.71 s. The table's trial, with one near writer, shows no
such gain at p99, where the first poll of a peak is still short. A poll that somebody waits for asks for 16 kB extra.

Real processes did not bear that gain out. On twelve machines, one `everyday` run before the change (296e577) had a p99 of
0.91 s, 1.20 s at the far site, with $505 of transfer. Two after it (fc55f42) had 0.89 s, 1.16 and 1.26 s at the far site,
with about $695. So the far site's tail has another cause, which we have not found, and this is the first spending to reconsider.

Each follower also read all of `head` about once a minute, to see whether upkeep was due. In a large fleet most now look
far less often.

## What a swap uploads

`head` kept four seconds of rounds. On a store much faster than S3 that is hundreds, so a lone writer uploaded 500 times
its log. It now keeps at most 64 sealed rounds beyond the first 16 kB, which changes nothing at S3's 14 rounds a second.
A test holds such a writer under 90 times its log. Going lower means sealing more often, and a PUT costs money where its
bytes do not.

## A rewind

Every follower restored the rewind's snapshot, whose parts all differ from its own once changes have been folded in.

| Option | Verdict |
|---|---|
| An ordinary commit | It would give the records new versions, and start no lineage. That is `revert`. |
| Each follower works out the old values | Each would read the history. |
| The old snapshot, with all later changes carried | The round would be as large as the log since that snapshot. |
| **Carry the records that are put back, as well as the snapshot** | Chosen |

Those records change nothing on top of the snapshot, so 0.1.0 restores as before. A newer follower lays them over its own
copy, and keeps the result only if it adds up to the round's digest. With `rewind --records 1000000` it downloaded 0.26 MB,
or 1.3% of the snapshot, where it was 103%. That is one read of `head`, which does not grow with the store.
