# A fleet at the read limit

## The problem

On one bucket, [the scale model](a-model-that-throttles.md) collapsed: 7,400 reads a second against a limit of 5,500, and a visible p99 of 35 s.
Its runs take minutes on many cores, so a twin was built in virtual time: `python -m bucketlog_lab.virtual_fleet 0.01`, which takes a minute on one.
Tracing each of the twin's reads to its caller showed several places where trouble was answered with more reads.

| When | What happened | The rule now |
|---|---|---|
| A runner's news was late | It took the beacon for silent, and read the seats every 2 s. | Only fresh news shows silence. It polls instead, unless polls are being refused. |
| The first sweeper left, or one of its requests failed, or a newcomer filled the third seat | The beacon stopped, for up to 15 s. | Every seat renews a beacon that is late. |
| The beacon was really silent | All 7,000 runners read the seats. | One reads for each machine. While polls are refused, they wait up to 20 s more, by rank. |
| The log grew by 64 kB | The origin moved, which cost each of 5,000 machines a request. | It moves about every 20 polls. That makes `head` up to 0.5 MB larger. |
| A process was new, or commits quickened | It polled twice as often, which alone passes the limit. | Where reads are scarce, polls never quicken. |
| A read of `head` was refused | The next began with a glance, repeated a 416, or asked for all of `head` in place of the index. Each neighbour made its own retries. | None of these. A machine makes three retries in all. |
| The log stood still | Waiting writers piled up, and each looked up to 35 times a second. | Looks are 0.12 s apart or more, and the gap grows with the wait. |
| Many runners started | Their reads were tried again sooner than polls, so they won. | Throttled reads pause for 2.5 s. Polls, combiners and holders of leases do not. |

Reads are *scarce* at a pace of 1.25 s or slower. The evidence for a takeover is unchanged, and a lone survivor still ends a lease within its TTL and 5 s, now at any pace.

## Each change

The twin at 1%, one seed, with each row added to those above. Cells give the reads a second, the share refused, and the worst site's visible p99. It has no peak, no batches and one job.
It sets 700 reads a second aside for records on demand, which are not in these counts. A p99 is nearly the unluckiest machine's, so it varies by a third.

| | Calm | 600 start | Others take 2,000 reads a second |
|---|---|---|---|
| Before | 3,230, 0%, 8.1 s | 6,770, 35%, 9.7 s | 7,200, 60%, 31 s |
| The beacon | 3,790, 0%, 8.0 s | 6,150, 29%, 8.0 s | 3,850, 26%, 12 s |
| A budget of 3,600, from 1,875 | 5,400, 11%, 6.2 s | 7,060, 35%, 8.5 s | 5,590, 48%, 23 s |
| Fewer moves of the origin | 4,730, 0%, 3.3 s | 6,980, 31%, 15 s | 5,850, 51%, 22 s |
| No quickening | 4,070, 0%, 2.4 s | 6,410, 29%, 8.6 s | 5,790, 51%, 18 s |
| No glances, and fewer reads of the index | 4,040, 0%, 2.3 s | 6,150, 28%, 5.5 s | 5,570, 48%, 17 s |
| All, with [asking ahead](asking-ahead.md); three seeds | 4,020 to 4,170, 0%, 1.9 s | 5,550 to 5,990, 20 to 24%, 3.5 to 4.5 s | 4,000 to 4,230, 29 to 32%, 5.5 to 9.8 s |

In all but the last row, the calm p99 includes commits that were still to show when the storm began, and the fleet's own start was weighed too.

The answers to a refusal were tried apart, in the storm, on two seeds.

| Added to the last row but one | Refused | The worst p99 |
|---|---|---|
| Nothing | 38, 39% | 9.3, 7.6 s |
| Looks 0.12 s apart | 27, 30% | 4.7, 4.2 s |
| Throttled reads pause for 0.6 s | 25, 25% | 5.5, 4.0 s |
| A failed poll weighs 0.05 in the share, not 0.02 | 28, 38% | 5.9, 5.9 s |
| All three, with a pause of 1.2 s, a weight of 0.04 and a third retry | 17, 16% | 3.1, 3.6 s |

Those two seeds flattered. Eight later runs had a median of 4.35 s. A pause of 2.5 s made that 3.65, and the slowest start 7 to 11 s. A fourth retry with a lighter weight gained nothing.

A cold start in the twin makes about 25 reads. It no longer fetches the records that its first write replaces, which only a maker of rounds needs, and a machine's runners share their segments.
Three reads of `traits` and three of all of `head` remain.

## Real processes

`large-fleet --share 0.02 --large-records --records 500000 --seconds 60 --keep-s 50 --seed 7103 --keep-all`, once each, with a lead-in of 20 s and then 40. The first run had idle cores, and the second had none.
The second also has the split manifest, and has the shorter pause. The time before the peak includes the storm. Every answer was right.

| | Before | After |
|---|---|---|
| Visible p99 before the peak, s: lasting runners; office; far; throw-away | 12; 7.7; 11; 41 | 2.3; 3.7; 3.8; 4.9 |
| Reads a second, and refused | 5,740, 13% | 5,190, 5.9% |
| The same between storms | 4,900 to 5,900, 3 to 8% | 3,900 to 4,700, 0 to 1% |
| 600 starts together, p99 | 5.6 s | 7.8 s |
| The modelled bill | $28,300 | $24,900 |

Of that bill, $15,200 is transfer, which only channels can cut much.

## When an overload is over

This rule was [replaced](one-pace-for-a-fleet.md). A machine learns the share of refusals from its own polls, and a slowed one makes one every 4 s. So it took minutes to forget a storm. That fits the [whole fleet's](where-the-time-goes.md#the-whole-large-fleet)
polls of 5 to 6 s in calm stretches. The combiner reads dozens of times a second, and now says in `head` when 64 in a row have been let through. Each new round that says so takes 70% off a follower's share.

| The twin at 1%, two seeds: the worst site's visible p99, s | Before | After |
|---|---|---|
| The 15 s after an overload | 3.6, 3.1 | 1.9, 2.0 |
| 600 start | 4.7, 5.4 | 4.9, 4.3 |
| Others take 2,000 reads a second, just after that storm | 5.7, 5.4 | 9.2, 7.5 |

The last row is worse, with 37% of reads refused against 29%. We believe that the fleet used to meet it still slowed by the storm, and did not test that.

## What was missed, and what was not built

- **Others' commits take about 4 s in a storm, not 3.** The storm needs 15,000 reads, the bucket has about 700 a second to spare, and S3 refuses at random.
- **A crowd halves the polls, but that is not measured.** The models' stand-ins are too few to be a crowd.
- **Near followers do not ask from the next origin.** It would save about 190 reads a second. But an office close to its region looks near too, and would pay for several times the bytes.
- *Wrong guess:* that a look's gap could grow with the age of the last round. A quiet log then delayed every verdict. It grows with the writer's own wait.

## A small fleet

A fleet of 100 had a budget of 100, and so polled every 0.38 s. The least budget is now 300, and a log that has a combiner is polled every 0.15 s where the budget has room. A quiet log, or a lone writer's, costs what it did.
In virtual time, `everyday` with 100 checkouts went from a visible p99 of 0.63 and 0.57 s to 0.49 and 0.48 s, on two seeds, with a least budget of 250. Its GETs went from 165 to 310 a second, or $150 a month more.
At 2,000 checkouts the budget binds, so nothing changes.

After every request had been refused for 6 s, `bench recovery` gave followers the news within 0.7 s, both before and after. A held-up write took up to 2.0 s, since its pauses soon grew to 2 s.
They now stay at 0.3 s until an outage is old, as polls do. The slowest took 1.4 and 1.7 s in two runs, and the median went from 0.9 to 0.65 s.

## On a quiet host

`large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 60 --seconds 120 --keep-s 50 --seed 7103` ran three times on each commit, in turn, on 32 cores with no other work. It is a scale model with one bucket and no channel.

| | 35b43233 | 6923dc09 |
|---|---|---|
| Visible p99 before the peak, which includes the storm, s | 33.0 (27.5 to 36.2) | 5.6 (5.0 to 6.8) |
| The peak's commits, s | 45.3 (45.0 to 48.7) | 20.9 (19.7 to 21.7) |
| A cold start, p50, s | 1.6 (1.6 to 1.7) | 3.4 (3.1 to 3.6) |
| 600 together, p99, s | 6.9 (5.1 to 12.3) | 11.1 (8.9 to 11.5) |
| The modelled bill, $ | 26,358 (26,358 to 26,671) | 25,704 (25,673 to 25,968) |

Starts have become twice as slow, probably since their throttled reads now give way to polls.
