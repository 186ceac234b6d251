# A laptop downloads each change once

## The problem

In [the large fleet](large-fleet.md), laptops were sent three times the floor of 11 kB a second. A far laptop's share of its link is 37.5, so after a peak it never caught up.
A trace of each request showed where an office laptop's bytes went.

| kB a second, without headers | Before | After |
|---|---|---|
| The log | 20.3 | 19.1 |
| Tables: its kept share of the layers, and its reads of other keys | 8.0 | 0.4 |
| All of `head` at each move, and now only its index | 3.0 | 0.1 |
| Manifests | 0.7 | 0.7 |

The model's laptops read other keys about twice a minute, so they still need nearly every manifest. One that reads only what it keeps fetches none.

## The designs

Only the last was built.

| Option | Verdict |
|---|---|
| Sort the whole tail into runs at any round, and move seldom | It would also close [fetch-20](bugs/fetch-20-memory-grows-until-the-next-snapshot.md). But attachments that were never fetched would lie among the runs, and each read, move and repair would have to order the two by version. |
| Sort the kept changes at any round, and choose a snapshot at the next read of another key | A view that is older than every listed snapshot could not be read. |
| **Sort the kept changes up to the newest snapshot, and only name its manifest** | The copy is still one snapshot and a tail, so views, erasure and recovery work as they did. |

[We had rejected](records-on-demand.md) local runs because no digest covers a part of the records. These end exactly at a published snapshot, so `verify` compares them with its tables.
Like a full copy's runs, they are not compared when they are made.

A laptop no longer holds the layers of the time that it followed. After an absence it would have downloaded them all, so it lays only the later ones over its runs.
It still downloads some changes twice: the earlier part of the first such layer, and all that it keeps after a reset, after a new base in its absence, or once the history has passed its own base.

## Each change by itself

These are `bench large-fleet --share 0.005 --large-records --records 500000 --lead-in-s 60 --seconds 180 --keep-s 50 --stand-ins 120 --seed 1`, in which the writers are a crowd.
Each column is **one traced run on six cores of a busy host,** and adds to the one before. Others' changes came between them too. Trust the bytes more than the times. Bills and floors are modelled.

| | Before (7fe64b5) | Kept runs (7d72d3d) | Late replies completed (425f467) | A dictionary (9a5d0c0) | Floor |
|---|---|---|---|---|---|
| kB a second: office, with a dashboard among ten; far | 33.2; 28.1 | 23.4; 21.4 | 23.2; 21.2 | 22.5; 20.5 | 11 |
| A far laptop's, in the 65 s from the peak | 37.7, its limit | 30.8 | 26.5 | | |
| Visible p99, s: office; far | 5.5; 57 | 4.2; 19 | 3.4; 9.6 | 3.3; 8.4 | 2.8; 2.9 |
| Only before the peak | | | 3.4; 3.3 | 3.3; 3.1 | |
| At the peak | 18; over 71 | 19; 37 | 13; 25 | 14; 21 | 7.9; 12.6 |
| Transfer | $22,050 | $15,910 | $15,750 | $15,280 | $8,240 |
| The bill | $32,540 | $26,440 | $26,640 | $25,630 | $14,120 |

**Late replies.** After a peak, `head`'s origin moves while a poll waits on the link. Its reply, of up to 220 kB, then began past the rounds that were lacking, and was dropped.
Now only the gap before it is fetched. [We had passed that over](full-links.md) because it has the same race, which it does, but losing now costs only the gap. The same commit stops a look at the index
from fetching the zeros after it, which were once 110 kB. A lone follower in virtual time wasted under 4% both before and after, so only the trace shows this gain.

**The dictionary.** A round seldom has two records of one kind, so jobs' field names were never compressed. On the same 1,500 rounds, a fixed dictionary saves 1.2 kB a second, for 17 µs a round.
Rounds with no system record, or of over 8 KiB, are as they were.

**With a mirror,** far laptops [never returned to it](bugs/mirror-05-far-follower-never-returns.md). These runs have `--mirror --stand-ins 20 --seconds 150`.

| A far laptop | kB a second | Visible p50, s |
|---|---|---|
| With kept runs | 36.0 | 2.7 |
| More ids in a busy log's labels. Late replies are completed too, and the model now scales the fleet's checks of the mirror. | 23.8 | 1.9 |
| The same at `--share 0.02`, where one download does not fill the link | 23.8 | 0.54 |
| At 0.005 again, trying the mirror unless polls take half the pace (425f467) | 33.4 | 2.5 |

The last was a wrong guess, and was taken back. A trial downloads rounds and drops them, so earlier trials kept the link full.

## What still binds

**The targets are still missed.** The bill is 1.8 times its floor. Without a mirror the default poll budget alone needs 2.85 s, and the far link takes about 40 s to drain a peak.

Before the dictionary, the log's 20.1 kB a second were 14.2 of small commits, 3.1 of jobs and batches' notes, 1.3 of rounds' headers, 1.1 of ids and 0.4 of marks.
The floor assumes large rounds, but there are 13 a second, each with five commits. These were estimated by compressing the same rounds again:

| Not built | Saves, kB a second | Why |
|---|---|---|
| A third as many rounds | 3.3 | It would add about 70 ms to each write. |
| The four rounds before as a dictionary | 3.2 | No round could be read alone, as history, spares and recovery read them. |
| Level 19 | 0.3 | 320 µs a round |

Without a mirror, 23% of a laptop's polls get a 416 after the origin moves. Asking at the next origin too early would cost it 170 kB, so we did not try to predict the move.

## Checks

Seeds 0 to 399 of `simulate --on-demand` passed at 9a5d0c0. Of an earlier 300, 174 sorted kept changes, 149 fetched a manifest late, 41 merged runs and 9 laid layers over them.
It catches four planted bugs: a run that lacks a round, one that drops deletions, runs that answer for other keys, and a layer that is left out. It also found [fetch-08](bugs/fetch-08-damage-met-ahead-is-not-repaired.md).
