# A crowd on a full host

## The problem

On one host of 32 cores, `sustained --all-near` made 1,447 commits a second, and `burst --all-near` took 7.3 s. The aims were 2,600 and 4.5. **Both are still missed.**

*Wrong guess:* that 0.3.0's 2,483 a second was there to be taken back. In turn on one host, 0.3.0 made 984, 1,308 and 1,405, and the code before these changes 1,045, 1,437 and 1,394.
So that figure does not carry over between hosts. Both lose most of their first five seconds.

## Where the CPU goes

This is a sampled profile of all 2,000 members of one `sustained`, on 28 cores of a busy host. It made 1,757 commits a second, at 10.9 ms each. The store took 1.7 cores more.

| Kind | Processes | Share | Each one's ms; advances; commits |
|---|---|---|---|
| Writer, 20 checkouts to a machine | 978 | 52% | 166; 46; 21 |
| Writer, alone | 419 | 31% | 231; 48; 20 |
| Follower, 20 to a machine | 420 | 9% | 69; 40 |
| Follower, alone | 180 | 6% | 105; 35 |
| The three busiest, with the combiner and its deputy | 3 | 2.5% | 2,640 |

By the followers' costs, half of all CPU is for showing rounds, and a commit itself takes 4 to 5 ms. The profile is flat. Its largest items are expanding a round to read one key (6%), finding that key (4.5%),
and starting a thread for the write's `fsync` (2.4%). The cost follows the number of wakes, each with cold caches. So a second run charged each wake's CPU to its cause.

| A wake for | ms | Share of `sustained` | Of `burst` |
|---|---|---|---|
| News or a reply that advanced the copy | 1.5 to 4 | 41% | 38% |
| A reply that did not | 0.7 to 1.0 | 11% | 18% |
| A waiting writer's timer | 0.8 to 1.1 | 9% | 11% |
| A poller's timer | 0.6 | 4% | 5% |
| A stamp | 0.25 | 4% | 4% |

**The combiner binds, though it uses a quarter of a core.** It ran for 4.3 to 5.0 s and waited 7.5 to 9.0 s for a core, since each round wakes hundreds of processes at once.
Its rounds then take 0.3 to 0.6 s. The test store waits for cores too, and its timers ran 50 to 260 ms late at p99.

## A burst's start

A log of each round showed that the racing itself is cheap: about 200 lost swaps, in the first half second. The time goes afterwards. The winner names itself the combiner, and takes 1 to 3 s to announce the crowd.
Until then 1,400 writers behave as if they were few. They made 5,000 looks and 1,200 rings a second, which filled the cores that the combiner needed, and passed the bucket's read limit.
If its own next write came first, it announced a crowd of 1, and they all asked for spares beside their looks too.

## The changes

The first three columns are the product's code in virtual time, where CPU is free, for seeds 1 to 3. Each row adds to the one above.

| | All saved, s | Saved p99, s | Swaps sent | On real processes |
|---|---|---|---|---|
| Before | 2.80, 2.61, 2.81 | 0.65, 0.77, 0.65 | 137, 253, 156 | |
| A new combiner listens while it stores its spare | 2.59, 2.64, 2.64 | 0.62, 0.67, 0.58 | 139, 248, 158 | |
| A burst's stamps come every 4 s, not 0.5 (seeds 2 and 3, on a later base) | 2.67, 2.82 | 0.65, 0.58 | 248, 157 | Their wakes were 4% of the CPU |
| One process of a machine races for each `head` (seeds 2 and 3) | 2.67, 2.80 | 0.61, 0.68 | 106, 136 | Lost swaps in a burst went from 163 to 270, to 141 to 159 |
| The three below | 2.62, 2.68, 2.60 | 0.61, 0.63, 0.58 | 141, 104, 136 | |

These three act only when rounds are slow, so virtual time cannot show them. **They were not measured apart.**

- **A combiner says that it has counted nobody until it has read the inbox.** Meanwhile a writer whose verdict is late doubles the gap between its looks, and waits 1 s longer to post again. It takes over from a dead combiner as soon as before.
- **A crowd goes by the pace of its last rounds.** A post was named for a round that lay its age over 70 ms ahead, so with slow rounds it stayed in listings for seconds. And a writer that is alone on its machine no longer polls for a successor that will be late.
- **A starved combiner stays if most posts say that their hosts are short of cores too.** In two logged runs it had resigned, and the next large round came 1.5 and 1.8 s later.

## Together

These are real processes on 32 cores, in turn with the code before. That host's virtual processors waited for the real ones, by the seconds in brackets, and a crowd is very sensitive to it.

| `sustained --all-near --seconds 15` | Before | After |
|---|---|---|
| Commits a second | 202 (408), 1,047 (100), 1,369 (10) | 1,012 (182), 1,370 (40), 1,730 (0.4) |
| In the first 5 s | 0, 443, 524 | 591, 973, 1,278 |
| Visible p99, s | 12.5, 3.69, 3.31 | 2.84, 2.19, 1.63 |
| Refused requests | 0, 2,512, 4,482 | 0, 0, 0 |

The waits fell from run to run, which favours each second run. Still, each run after the changes about matched the rate of the next run before them, which waited less, and had a shorter tail.
The gain is in the start. Later seconds changed little.

A burst was timed with an earlier form of the first of those three changes, which slowed only writers that had posted twice.

| `burst --all-near` | Before | After |
|---|---|---|
| All saved, s | 12.6 (267), 7.13 (0.4), 6.35 (1.6), 5.82 (3) | 6.54 (11), 5.27 (0.4), 6.30 (0.8), 5.64 (1) |
| Visible p99, s | 5.45, 3.66, 2.89, 2.69 | 3.08, 2.29, 2.69, 2.33 |
| The members' CPU, s | 257, 149, 133, 124 | 129, 107, 130, 115 |

The final code was timed on another host, in turn with itself while its combiner was killed after 3 s. Its burst is no quicker than that earlier form's, and overlaps the range before, so **a burst's gain is not established.**

| `burst --all-near` | No fault | `--fault kill-combiner --fault-at-s 3` |
|---|---|---|
| All saved, s | 8.49 (20), 5.59 (2), 6.05 (0.5) | 7.22 (10), 6.81 (0.5), 6.56 (1) |
| Saved p50, s | 1.32, 0.71, 0.84 | 1.31, 1.20, 1.33 |
| Saved p99, s | 3.83, 2.66, 2.74 | 2.69, 2.55, 2.40 |
| Visible p99, s | 3.75, 2.58, 2.61 | 2.49, 2.45, 2.43 |

The kill does not raise the p99 there, since the start sets it. In virtual time, a kill after 1.2 s raised it from 0.61 and 0.63 s to 1.06 and 1.23. The aim was a rise of under 1.5 s.

## Not taken

| Idea | Why not |
|---|---|
| The round that announces a crowd takes up to 600 posts, not one | Its runs took 7.8, 12.8 and 6.2 s against 13.2, 11.8 and 7.2, and three of the six waited 200 s or more for processors. That shows nothing, and a slow announcement once [collapsed the log](crowds.md). |
| Slow the looks of any writer that has posted twice | It also slowed a calm log's recovery from a throttled post and from an outage. |
| Give a neighbour the race only once for each `head` | Ten writers on one machine still sent 11 swaps for 4 rounds, against 22. They came back before the winner's swap had landed. |
| List less far back | Each post is still listed about ten times. Listing is 28% of the combiner's CPU, but a hundred keys add only 10 ms to a listing of 60. Hearing is a PUT and a LIST in series, and for a carried post a GET. Not built. |
| Fewer checks | In virtual time they are 700 to 800 of 5,000 reads a second. The rest are mostly looks. Not built. |

What is left on one host is the cost of a wake in Python, 2,000 times for each round. None of this has been timed on separate machines.


## A deaf combiner is not counting

A combiner that could not read the inbox never finished its count, so writers went on looking seldom, and took over from it later. One of 160 seeds of the check of fairness then missed its bound for that reason.
It now states a count once it knows that it is deaf.
