# One pace for a fleet

## The problem

On one bucket, the large fleet showed a commit after 5.6 s at p99 in [the scale model](a-model-that-throttles.md), and 7.4 s [at full size](where-the-time-goes.md#the-whole-large-fleet). The floor is 1.6 s and the target 2.
We logged every request of the model with its cause, and each commit's first showing on each checkout. Then we read the logs of the longest gaps.

| What they showed | The rule now |
|---|---|
| Machines left 5 or 6 s between polls while nothing was refused. Each had learnt a share of refusals from its own polls, and forgot 5% of it at each. The combiner's word that an overload was over needed 64 answers in a row, which a bucket that refuses 4% seldom gives. Where it came, a neighbour's old share overwrote it. | The combiner puts its own share of refusals in `head`, and **that is every machine's share**. It reads a hundred times a second, so it knows. A successor inherits the figure. |
| After three refusals a machine waited for a whole interval. | A machine gives way between answers, and never by going without one. It tries again after 80 ms, and each pause is 1.4 times the last, up to the pace. |
| Every 30 s the origin moved, and all 5,000 machines made a second request within 1.5 s. That caused most refusals outside a storm. | `head` announces a move 3 s ahead, and a follower asks from the new origin once that time has passed. |
| A slowed machine took itself for late, and glanced at the header before each poll. So slowing the fleet doubled its requests. | The slowdown is part of the pace by which lateness is judged. |
| A process posted nothing while it confirmed an earlier write's round, and the next round was often there by then. A far one's new writes waited for up to 0.6 s. | It posts new writes meanwhile. |
| A poll that needed an attachment waited 2 s for it, like any other refused read. | What a poll needs does not give way. |
| Each gap varied by 15%, so that machines would not keep in step. | It varies by 2%, as in any fleet. A refusal itself shifts a machine's turn. |

The model was wrong in two ways, which are mended. Figures below that say *old* are of the old product in the mended model.

- **The runner that is next in line polls ten times a second.** A fleet has one, but the sample's counted fifty times: 450 reads a second. The sweepers that are next in line still add up to 100 in that way.
- **A follower's sampled read of an old record held up the loop that notes new commits.** A refused one hid them for 2 s.

## The response

The gap between polls is the pace times 1 + 2.5 × (share − 0.1), where the share is of the last 4 s. We chose that in a model of 2,500 machines with a token bucket and nothing else, and checked it in `bucketlog_lab.virtual_fleet`.
Cells are that small model's visible p99, in seconds, with one seed. The bucket saves up a second's tokens, which is the harder case.

| The slope; the memory | 600 start | Others take 2,000 reads a second | The 13 s after | Refused, in each 5 s of that spell, % |
|---|---|---|---|---|
| 3.5; 2 s | 2.09 | 3.35 | 1.82 | 48, 44, 19, 52, 50, 49 |
| 3.5; 4 s | 1.91 | 3.12 | 1.90 | 52, 19, 40, 43, 45, 41 |
| 3.5; 8 s | 1.88 | 3.13 | 1.95 | 55, 43, 23, 27, 24, 30 |
| **2.5; 4 s** | 1.91 | 2.86 | 1.87 | 52, 36, 32, 34, 32, 38 |
| 1.5; 2 s | 1.93 | 3.03 | 1.82 | 50, 43, 41, 43, 46, 46 |
| 2; 4 s up and 8 down | 1.93 | 2.81 | 2.05 | 53, 26, 24, 25, 28, 24 |

*What failed:* the first version kept a lone machine's response, which is a cube, and let each new combiner start from nothing. A whole fleet then overshot together. In the virtual fleet, refusals swung between 0 and 70% every ten seconds,
and the p99 under throttling was 7 to 13 s, which was worse than before. Doubling the pause after a refusal cost the unluckiest machine 7 s, and hardly lowered the load.

A fleet with no combiner, or whose reads are not scarce, still goes by [each machine's own polls](failing-polls.md).

## Announcing a move

| Option | Verdict |
|---|---|
| Ask from the next origin whenever a move is near | It costs a laptop up to 0.5 MB. |
| Move at fixed times by the clock | A peak must move sooner, and two moves in a row lose every follower. |
| Ask for the last so many bytes | Every guess wastes bytes, or is short. |
| **Count down in `head`** | It needs no shared clock. A far machine bounds its request, so a guess that is too early costs it 32 kB and two requests. |

In virtual time, eight followers made 27 extra requests over three moves when near, and 32 when far, counting their looks at the index. They now make 5 and 11.
With overlapping writes from far away, the time until a near checkout showed one went from 0.51 to 0.38 s at the 90th percentile.

## No rings

A large fleet's combiner listed the inbox 30 times a second anyway, since rings overwrote one another. So where reads are scarce, there is no mirror and eight or more are writing, nobody rings, and it lists without a pause.
In the virtual fleet with 24 stand-ins, on two seeds, rings went from about 65 a second to 2, and reads of the bell from 120 to 43. A commit reached `head` 19 to 27 ms later at the median, and 13 to 22 at p99. That saves about $800 a month.

## Real processes

`large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 60 --seconds 120 --keep-s 50`, with seeds 1 and 2. *Old* is 58e8a8a1 and the others are 5bb8e293, which also has [the answer to storms](storms.md) and more of
[channels](channels-to-the-end.md). So no gain here is one change's own. The four ran side by side on 32 cores, and used 22. **Those cores waited for their host's for 1,743 and 922 s**, which lengthens every tail. Every answer was right.
The time before the peak includes 600 starts. Bills are modelled, and the mirror's latency is assumed.

| Visible p99, s | Old | No channel | A channel | A channel and a mirror |
|---|---|---|---|---|
| **Before the peak** | 3.29, 3.13 | **1.89, 1.85** | **2.06, 2.26** | **0.89, 0.97** |
| In the office | 3.43, 3.43 | 2.00, 1.96 | 2.20, 2.50 | 0.90, 0.95 |
| Far | 3.64, 3.21 | 1.95, 1.88 | 2.11, 2.47 | 1.11, 2.07 |
| All but the peak's 12 s | 3.68, 3.54 | 2.90, 2.05 | 2.61, 2.40 | 1.90, 1.05 |
| Far | 6.5, 8.1 | 10.1, 6.6 | 2.7, 2.9 | 2.2, 2.0 |
| The peak's commits | 19, 21 | 22, 19 | 6.5, 9.4 | 5.6, 3.8 |
| 600 starts, p99 | 8.0, 7.1 | 8.9, 6.3 | 7.4, 11.1 | 3.7, 3.1 |
| The bucket's reads a second | 5,730, 5,800 | 5,300, 5,310 | 5,140, 5,880 | 1,580, 1,760 |
| The bill, $ | 24,960, 25,200 | 24,590, 25,060 | 14,840, 15,770 | 15,310, 15,950 |

On a quieter host, the old product gave 3.00 before the peak, and 4.53 outside it. So much of the way from 5.6 s was the model's two faults.
In the virtual fleet, on three seeds, the worst site has 1.8 s when calm and 1.8 to 2.0 while 600 start. With 2,000 reads a second taken by others it has 3.3 to 5.2 in the first 12 s, and 3.0 to 3.5 in the next. It is back at 1.8 ten seconds after.

## Where the reads and the money go

These are from one traced run with a channel, outside the storm, just before rings were dropped.

| Reads | A second |
|---|---|
| Polls at the pace | 3,120 |
| Tables, for reads on demand | 780 |
| Writers' looks and answers | 200 |
| A narrow laptop's recent keys | 170 |
| The index and the manifest, to move to a newer snapshot | 150 |
| The combiner's | 140 |
| The sweepers' seats, which the model overstates | 100 |

The second run above cost $15,770 with a channel: transfer 5,910, reads 5,440, heartbeats 2,720, other writes 1,330 and listings 380. Heartbeats are at their floor, of one for each running job every 10 s. Transfer is 4.6 times its floor, and is all of the miss.

## What was missed

- **With a channel, 2.0 s is missed.** A laptop in two or three teams polls each section, so the same budget gives a pace of 1.63 s, against 1.52. Rounds are slower too: a commit is first seen after 0.31 s, against 0.24, in different runs.
  A budget of 3,800 would give 1.55 s for $210, and leave a storm less room. It was not tried.
- **With a mirror, 0.8 s is missed.** In a traced run a commit was first seen after 0.28 s at the median and 0.55 at p99, and near machines had it up to 0.39 s later. Rounds came 5.5 times a second, since each waits for the last one's spare.
- **Without a channel, the far link still takes over 20 s to clear a peak.** That is what raises the figure for all but the peak.
- **Throttling gives over 3 s,** most of all as it begins.
- **`everyday` was not improved.** Its reads are not scarce, so only the posting of overlapping writes applies. With 100 checkouts in virtual time its p99 is 0.46 and 0.48 s, as before. It was not run at 2,000.
- Each process of a machine still reads the index for itself.
