# Where the time goes

## The questions

Runs on one host of 32 cores left two questions that only more machines can answer.

1. A crowd fills 32 cores, and release 0.4.0 had never run on many hosts, so it could not be ranked against this one. Run in turn on the same hosts, which is quicker?
   **This one makes 1.9 times the commits, and saves a burst in 0.6 of the time. An ordinary day is no quicker, and cost 12% more.**
2. The whole large fleet has run only with 500,000 records, no mirror and no failure. One host holds about 2% of it, and that model's tails are too kind.
   What do 10,000 real checkouts do on tens of millions of records, when a third of the cloud's machines and the combiner's are lost in the peak? And with a mirror?

## Against release 0.4.0

2,000 checkouts and 40 million records (0.8 GB) ran on one bucket with the `s3` profile, at 60250648 and at 186ecad2 in turn. They had twenty virtual machines of 8 AMD EPYC cores, and the store another, for 50 core-hours.
No host used over 2.8 cores at the mean, but some lost up to 2 to other virtual machines. Traffic went through tunnels, which add about 10 ms to a request. Every answer was right.
Each release had its own store and checkouts, which were reused. A cell gives the runs with seeds 1, 2 and 3.

| Workload | Figure | This release | 0.4.0 | The limit, modelled |
|---|---|---|---|---|
| `sustained --all-near --seconds 20` | Commits a second | **2,235; 2,475; 2,495** | 1,241; 1,271; 1,283 | 5,853 |
| | Saved p99, s | 1.38; 0.90; 0.86 | 3.42; 2.99; 4.01 | |
| | Visible p99, s | 1.23; 0.97; 0.96 | 2.18; 2.21; 2.44 | |
| | Refused requests | 3,888; 0; 346 | 64,505; 62,600; 75,117 | |
| `burst --all-near` | All saved, s | **4.25; 4.08; 3.84** | 6.29; 6.64; 6.78 | 2.36 |
| | Visible p99, s | 0.98; 0.98; 1.08 | 1.75; 1.66; 1.69 | 0.50 |
| | Refused requests | 0; 0; 0 | 11,228; 11,502; 9,548 | |
| `everyday --seconds 120`, once | Visible p50; p99, s | 0.38; **0.755** | 0.38; 0.775 | p99 0.58 and 0.63, at these bills |
| | p99 at cloud; office; far | 0.67; 0.84; 0.82 | 0.70; 0.83; 0.84 | |
| | Saved p50; p99, s | 0.355; 0.77 | 0.340; 0.91 | |
| | A month's bill, $ | **2,693** | 2,408 | |

0.4.0's crowd runs into the bucket's limit on requests, and this release's barely does. The store's own loops ran up to 66 ms late at p99 under 0.4.0, and 16 under this release, which counts a little against 0.4.0.
`everyday` made only 437 writes, so its two p99s cannot be told apart. Both miss the target of 0.58 s. 0.4.0's bill is lower since it polled less: its pace went from 617 ms to 449 during the run, and this release's from 438 to 421.

With the sites' links, bf21f837 made 1,950 commits a second, and saved the burst in 5.85 and 6.38 s, on other hosts. Far writers were 86 to 100% of the last 1% to finish. That was not run again.

**The limit** is the best that a known protocol could do with this bucket's latencies and rate limits and these links, if CPU were free. It is simulated in `bench/floors/`.
For `everyday` that is a ring, a swap and a poll, with all that writes leave of the run's own bill spent on polls. For a crowd it is a post that a listing can read, a swap and an exact poll.
It stores no spare. The far link can carry only 2,841 commits a second to its 200 laptops, which is a lower limit on a `sustained` that lasts.
No protocol with a combiner can beat half a PUT, a GET, half a PUT and a GET, which is 124 ms at the mean beside the bucket.

## What binds a crowd, in order

**Machines mostly wait.** A checkout computes for 2 to 3% of the time, and the combiner for 60%. So what must change is how they coordinate.
Times are means for the quickest 90% of [a fourth run](#the-full-tables) of `sustained`, whose commits wait 515 ms to be saved. The changes are proposals.

| | What | The evidence | What we would change |
|---|---|---|---|
| 1 | The spare | The combiner waits 77 ms for it before each swap, so a round takes 194 ms. A commit waits 96 ms for its round, and 91 to confirm it. | Store it beside the next swap. The read limit spoilt that before, and now has a little room. |
| 2 | Hearing a post | 118 ms. There are 236 listings a second, of 64 kB each, and 389 reads of posts. | List less far back, and let a listing alone give a carried post. |
| 3 | Looks and polls | A writer waits 51 ms for a look, and another machine 103 for a poll. Reads of `head` are 3,800 of the bucket's 5,500 a second. | A mirror. |
| 4 | A crowd's start | In the slowest run, the first 5 s made 1,712 commits a second, and the rest 2,400. | Let the first rounds take all that has been heard. |

Earlier, two **unsafe** copies of 35b43233 bounded the first gain, in one run each.

| `sustained --all-near` | Commits a second | A round, ms | Confirming, ms | Refused reads | Visible p99, s |
|---|---|---|---|---|---|
| As it was | 2,374 and 2,301 | 201 and 208 | 71 and 73 | 2,952 and 3,160 | 1.04 and 1.12 |
| The next swap does not wait for the spare | 2,590 | 120 | 69 | 7,319 | 1.01 |
| No spare and no check | 3,142 | 115 | 13 | 0 | 0.92 |

The last is near the [3,270](a-crowds-cycle.md) of a build from before spares. So they cost a quarter of the rate, and without them it would still be 1.9 times short of the limit.

## What was wrong, and what is doubtful

- *Wrong guess:* that overlapping the spare would bring most of that quarter back. It shortened a round by 40%, but more rounds needed more checks, which the bucket refused.
- Halving the checks ended the refusals, and did not raise the rate. The changes for a crowd's start act when cores are short, and show nothing here.
- *Mistake:* we once compared builds across two sets of hosts. Two slow hosts of twenty moved `everyday`'s p99 from 0.66 s to 0.83, so nothing could be ranked.
- [The simulation's](confirming-once.md) 3,650 a second is half as much again as real processes make. It charges nothing for the combiner's CPU, or for tunnels.
- **The hosts' clocks drift,** by up to 8 ms in `everyday`. So a request is timed by its sender alone. A step that passes between two hosts still has that error, which largely cancels in a mean.
- The first such runs found [a race](bugs/fifo-01-starting-listener-taken-for-dead.md) that left four followers blind for 3 or 4 s.

## The whole large fleet

`large-fleet --share 1 --large-records --records 500000 --lead-in-s 30 --seconds 120 --keep-s 50 --seed 7103 --timeline` ran once, on one bucket, with the teams' channel. Its 11,735 processes ran on thirty hosts of 8 cores, with six fronts before the store.
**The store had only 500,000 records.** Every answer was right, and each of 2,955 jobs ran once. *Earlier* is the same plan at 0b1752d6, with no channel. The model is [two runs](one-pace-for-a-fleet.md#real-processes) at 2%, with other seeds and a longer lead-in.

| Times are p50 and p99, in seconds | **Now** | Earlier | The model | Floor |
|---|---|---|---|---|
| Visible, in 35 calm seconds | 1.2; **2.1** | 2.0; 8.0 | | p99 1.6 |
| Visible before the peak, with 600 starts | 1.3; **2.7** | 1.7; 7.4 | p99 2.1, 2.3 | |
| p99 at lasting runners; office; far; throw-away runners | 2.3; 2.9; 3.0; 2.6 | 6.4; 4.3; 7.0; 7.7 | | |
| Visible, all but the peak's 12 s | 1.3; 3.0 | 1.8; 9.0 | p99 2.6, 2.4 | |
| Visible, the peak's commits | 3.0; **10.6** | 3.6; 39 | p99 6.5, 9.4 | |
| p99 at the same four | 8.8; 10.1; 9.7; 10.9 | 6.5; 20; 46; 21 | | |
| Saved, usually | **0.97**; 3.1 | 0.53; 3.5 | | |
| Saved, in the peak | **3.6**; 9.1 | 2.0; 11 | | |
| A cold start, in calm | 1.4; 2.8 | 0.94; 2.7 | | p50 0.16 |
| A cold start, at any time | 1.8; 18 | 1.2; 21 | | |
| 600 together | **11.0; 21.7** | 6.0; 11.7 | p99 7.4, 11.1 | |
| The bucket's reads a second, and the share refused | 5,910; 11% | 5,040; 5.7% | 5,140, 5,880 | |
| An office laptop and a far one, kB a second | 9.5; 7.7 | 26; 26 | | |
| A month's bill, $ | 18,300 | 30,100 | 14,840, 15,770 | 8,950 |

**In calm the p99 is near 2 s, and the tail of showing is a third as long as it was. But saving a write takes nearly twice as long, and so do 600 starts.** It misses the targets of 2 s to show a commit, 1 s for a cold start, and 5 s for 600.
Its usual tail is 1.1 to 1.3 times the model's. The model is still 2 to 3 times too kind to 600 starts, and its bill is about 15% too low.

| Seconds | What happens | Refused requests a second | Rounds a second | Saved p50; p99, s | Visible p99, s |
|---|---|---|---|---|---|
| 0 to 10 | 5,600 runners start to work at once | 6,400 | **1.3** | 5.5; 13 | 15 |
| 10 to 20 | | 1,400 | 4.3 | 1.0 to 1.5; 2.7 to 5.1 | 5.3, up to 30 s |
| 30 to 65 | The usual load | 0 | 4.5 | 0.95; 1.7 | 2.1 |
| 70 to 80 | 600 cold starts | 3,200 | 4.1 | 1.1; 3.8 to 4.9 | 3.0 |
| 110 to 112 | The peak | 9,000 | 3.0 | 3.8; 9.2 | 11 |
| 112 to 120 | | 3,000 | **1.9** | 2.4 to 6.0; 6.7 to 8.4 | 8.5 |
| 125 to 150 | The usual load again | 1,850 | 4.8 | 1.0; 3.5 to 4.9 | 2.7, from 135 s |
| 160 to 170 | 7,000 runners leave at once | **16,400** | 3.2 | | |

The visible figures of single spells are of 150 commits and a third of the checkouts. The hosts used 3 to 4 of their 8 cores in calm, 4 to 7 in the peak, and nearly all in the first 10 s. Some also lost up to 3 to other virtual machines.
So the start and the peak are partly the test's limit: the combiner waited for a core for 62% of the one and 27% of the other.

### What binds it, in order

| | What | The evidence | What we would change |
|---|---|---|---|
| 1 | Reads, in a peak | The fleet asks for 14,500 a second, and 62% are refused. Reads of `head` go from 4,100 to 12,200. Throw-away runners, which are not writing, triple theirs. A commit is swapped after 1.0 s, and the rest of its wait is for reads. | Let a machine that hears of refusals from the combiner retry more slowly. A mirror takes the polls off the bucket. |
| 2 | Answers, in a peak | Laptops saved after 5.3 s at the median, and runners after 2.1. The combiner stored 200 answers a second, for 1,311 writes. | **Fixed since, and not measured again:** [scale-01](bugs/scale-01-a-hundred-answers-a-round.md). |
| 3 | A starter's pauses | Each of the 600 sends 31 requests, of which 9 are refused. For 82% of its wait it has none in flight. It also downloads 2.9 MB, mostly all of `head`. | Give way less while starting, and leave the sections out of a join's read. The pauses took others' p99 from 7.0 s to 3.0, along with the one pace, so measure both. |
| 4 | The size of `head` | With sections it is 2.1 MB, and was 0.4. A swap takes 122 ms, of which 55 are sending, so there are 4.5 rounds a second where there were 6.4. A commit is swapped after 370 ms, and was after 270. For 4 s after the peak, throw-away runners fetch 570 MB of it a second, and swaps take up to 620 ms. | Keep fewer rounds in each section, or store sections beside `head`. Tunnels make sending dearer here than it may be on AWS. |
| 5 | Hearing a verdict, in calm | A laptop first asks for its answer after 880 ms, though its spare is stored after 440 at the median and 620 at p90. A runner spends 240 ms confirming, mostly in waiting for the next round to prove its own. | Ask at about 700 ms. Each miss costs a read. |
| 6 | The pace | In calm, a machine polls 0.4 to 0.7 s after the swap at the mean. This is the floor's own wait. | A mirror, or a larger budget. |
| 7 | No room to recover | From 15 to 40 s after the peak a quarter of reads were still refused. Reads other than polls had doubled, to 2,300 a second, mostly small ranges by throw-away runners. | Trace them. We guess that they are tables of a new snapshot. |

**[storm-01](bugs/storm-01-all-runners-at-once.md) is only partly fixed.** While runners start, the log is slow for 10 s where it was for 20, and a write's p99 is 13 s where it was about 23. As they leave it keeps going, with no gap over 1.1 s and one change of combiner.
But a leaver's last request came after 21 s at the median, and 37 at most. The earlier fleet was nearly silent after 20. The harness also reopens every laptop and removes the channel then, so that is not the leavers' cost alone.

**Untraced:** one throw-away runner showed nothing for 77 s from the peak on, and sent no request for 38 of them, while its two neighbours kept up. The next worst was 26 s. It may have been held in a `get`, or by the harness, or by [crest-02](bugs/crest-02-retry-left-to-a-neighbour.md). [A later entry](a-large-fleets-peak.md) takes up rows 1, 4, 5 and 7.

*Mistakes:* an earlier try had no fronts, and the store's one machine dropped connections, which wasted 31 core-hours. This time all the hosts idled for over a minute while the first audited the run and deleted the census's markers one by one.

## The full tables

`tools/main_job.sh NAME` makes such tables for each workload, and [the benchmarks' page](../src/bucketlog_lab/bench/README.md#where-the-time-goes) says how each use of time is measured. The runs above had no probes.

### `sustained`, all near: 1,400 writers among 2,000 checkouts for 20 s

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `commits_per_s` | 2,373.65 | 5,853.3 | 2.47 |

| From the call, ms: 48,818 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 53 | 97 | 184 | 1,171 |
| The combiner has it | 176 | 261 | 440 | 1,362 |
| Round swapped | 342 | 475 | 750 | 1,524 |
| Spare stored | 417 | 556 | 832 | 1,582 |
| Saved | 534 | 679 | 968 | 1,761 |
| Saved, from cloud | 517 | 669 | 922 | 1,761 |
| Saved, from office | 568 | 696 | 1,009 | 1,417 |
| Saved, from far | 569 | 696 | 1,025 | 1,463 |
| Shown on another checkout | 531 | 784 | 1,029 | 1,975 |
| Shown at cloud | 539 | 776 | 1,026 | 1,975 |
| Shown at office | 514 | 805 | 1,031 | 1,753 |
| Shown at far | 511 | 800 | 1,054 | 1,709 |
| Shown on half of the machines | 496 | 615 | 934 | 1,133 |
| Shown on 90% of the machines | 770 | 900 | 1,114 | 1,447 |
| Shown on the last of the machines | 1,021 | 1,176 | 1,386 | 1,611 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 577.0 | 0.6% | 34 | 116 | 10 | 23.5 |
| Read of head, far | 1,067.7 | 0.3% | 34 | 107 | 9.1 | 28.5 |
| Read of head, office | 2,128.8 | 0.2% | 33 | 104 | 8.5 | 28.5 |
| Post, cloud | 275.1 | 0.0% | 71 | 187 | 11 | 3.2 |
| Post, far | 228.7 | 0.0% | 68 | 183 | 8.3 | 0.5 |
| Post, office | 457.0 | 0.0% | 68 | 175 | 7.9 | 0.5 |
| Ring | 54.8 | 0.0% | 71 | 169 | 11 | 0.7 |
| Read of the bell | 14.2 | 0.0% | 35 | 124 | 13 | 0.4 |
| Listing of the inbox | 235.7 | 0.6% | 82 | 290 | 15 | 63.6 |
| Read of a post | 388.7 | 0.5% | 36 | 200 | 15 | 4.3 |
| Swap | 13.7 | 0.0% | 73 | 164 | 14 | 207.0 |
| Put of a spare or segment | 6.3 | 0.0% | 75 | 164 | 8.5 | 87.1 |
| Read of a spare | 509.2 | 2.9% | 36 | 115 | 11 | 0.1 |
| Read of the anchor | 288.2 | 2.5% | 36 | 117 | 11 | 0.0 |
| Read of a segment | 0.7 | 0.0% | 39 | 71 | 16 | 354.8 |
| Other listing | 0.2 | 0.0% | 152 | 185 | 20 | 162.6 |
| Other write | 12.4 | 0.0% | 70 | 227 | 11 | 44.0 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 21 | 2.8 | 3.1 | 4.7 | 0.2 | 0.2 | 10 | 57 | 183 |
| The post, until it is stored | 37 |  |  |  | 3.9 | 33 |  | 43 | 51 |
| Until the combiner has it | 118 |  |  |  |  |  | 118 | 188 | 272 |
| Until its round begins | 96 |  |  |  |  |  | 96 | 146 | 183 |
| Building the round | 28 | 27 | 0.9 | 0.1 |  | 0.0 |  | 73 | 112 |
| The swap, until it takes effect | 36 |  |  |  | 6.0 | 30 |  | 43 | 40 |
| Until the writer's machine looks | 51 |  |  |  |  |  | 51 | 65 | 70 |
| That look | 38 |  |  |  | 9.4 | 29 |  | 44 | 48 |
| Confirming the round | 91 | 4.0 | 4.2 | 0.0 | 4.3 | 18 | 60 | 133 | 142 |
| **In all** | 515 | 6.6% | 1.6% | 0.9% | 4.6% | 21.3% | 64.9% | 792 | 1,102 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 22 | 2.9 | 3.5 | 4.9 | 0.3 | 0.3 | 10 | 47 | 129 |
| The post, until it is stored | 37 |  |  |  | 4.0 | 33 |  | 41 | 47 |
| Until the combiner has it | 119 |  |  |  |  |  | 119 | 175 | 252 |
| Until its round begins | 97 |  |  |  |  |  | 97 | 139 | 171 |
| Building the round | 31 | 30 | 0.9 | 0.1 |  | 0.0 |  | 51 | 77 |
| The swap, until it takes effect | 37 |  |  |  | 6.0 | 31 |  | 38 | 37 |
| Until the other machine polls | 103 |  |  |  |  |  | 103 | 190 | 172 |
| That poll | 39 |  |  |  | 10 | 29 |  | 42 | 43 |
| Waking, applying and reading | 33 | 1.3 | 1.3 | 0.0 | 0.1 | 0.3 | 30 | 176 | 228 |
| **In all** | 517 | 6.6% | 1.1% | 1.0% | 4.0% | 17.9% | 69.4% | 898 | 1,157 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 59.9% | 2.1% | 4.6% | 3.0% | 30.4% | 0.0% |
| A checkout, cloud | 1.8% | 3.2% | 0.9% | 0.9% | 3.6% | 89.7% |
| A checkout, office | 2.6% | 1.2% | 0.4% | 5.6% | 24.1% | 66.0% |
| A checkout, far | 2.5% | 1.4% | 0.5% | 6.1% | 24.3% | 65.1% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 94% |
| Building, ms | 29 |
| The swap, ms | 75 |
| Waiting for the spare, ms | 77 |
| Until the next is begun, ms | 14 |
| **In all**, ms | 194 |
| Proposals | 491 |
| `head`, kB | 462 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 9% | 12% | 17% |
| Saved: a request failed in its longest step | 3% | 4% | 1% |
| Saved: ended on the worst host | 3% | 12% | 12% |
| Shown: written at far | 9% | 7% | 8% |
| Shown: a request failed in its longest step | 2% | 2% | 4% |
| Shown: ended on the worst host | 6% | 9% | 10% |
| Shown: at far | 10% | 11% | 12% |
