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
