# Where the time goes

## The questions

Runs on one host of 32 cores have left two questions that only more machines can answer.

1. `sustained` fills that host's cores at 1,327 commits a second, where [the simulation](confirming-once.md) gives 3,650. What do it and `burst` reach when cores are not the limit, and what binds then?
   Twenty hosts of 8 cores [were enough for format 3](format-3-on-separate-machines.md). `everyday` runs there too, since its peaks also fill one host.
2. Ten thousand checkouts do not fit in one host's memory, and [the scale model](a-model-that-throttles.md) predicts that they collapse under the bucket's read limit. Does a real fleet match the model? [It does](#the-whole-large-fleet) in reads, and its tails are worse.

Both must be asked again, since the product has changed.

3. [Channels](channels-to-the-end.md), [one pace](one-pace-for-a-fleet.md) and [the answer to storms](storms.md) were tuned on a model of 2%. Its tails were 1.4 to 4 times too kind before, and it cannot show thousands of runners that start or leave together.
   Do 10,000 real checkouts on one bucket now show a commit within about 2 s at p99? What do the peak, 600 starts and the mass start and exit cost, and what binds? That takes one run on the 37 machines that were enough before.
4. One host's cores hide what [the changes for crowds](a-crowd-on-a-full-host.md) and to confirmation did to `burst`, `sustained` and `everyday`. What do they reach on twenty hosts?

## The table

This is the product of 35b43233 at full size: 2,000 checkouts and 40 million records (0.8 GB), on one bucket with the `s3` profile. They ran on twenty virtual machines of 8 AMD EPYC cores, and the store on another.
No host used over 4.2 cores at the mean. Traffic went through tunnels that use those cores, and add about 5 ms to a request. Every answer was right.
`tools/main_job.sh NAME` makes the [full tables](#the-full-tables) again, and [the benchmarks' page](../src/bucketlog_lab/bench/README.md#where-the-time-goes) says how each use of time is measured.

| | `everyday` | `burst` | `burst`, all near | `sustained` | `sustained`, all near |
|---|---|---|---|---|---|
| The figure | Visible p99 | All saved | All saved | Commits a second | Commits a second |
| **Measured** | **0.666 s** | **5.01 s** | **3.98 s** | **2,360** | **2,374** |
| Other runs; * is without probes | | 6.35, 5.53* | 3.98, 4.14* | | 2,301, 2,501* |
| The limit, modelled | 0.55 | 4.23 | 2.36 | 4,604 | 5,853 |
| Times the limit | 1.2 | 1.2 to 1.5 | 1.7 to 1.8 | 2.0 | 2.3 to 2.5 |
| **From the call, ms:** 50%; 90%; last | | | | | |
| Post stored | 50; 121; 295 | 60; 152; 1,336 | 54; 117; 1,216 | 56; 111; 1,459 | 50; 85; 1,234 |
| The combiner has it | 83; 158; 309 | 196; 350; 1,442 | 218; 426; 1,302 | 176; 247; 1,564 | 177; 256; 1,279 |
| Round swapped | 181; 285; 504 | 323; 539; 1,598 | 385; 718; 1,478 | 335; 462; 1,760 | 355; 500; 1,438 |
| Spare stored | 252; 363; 666 | 383; 595; 1,702 | 469; 830; 1,569 | 411; 547; 1,859 | 430; 588; 1,534 |
| Saved | 336; 565; 961 | 513; 754; 2,093 | 572; 956; 1,621 | 522; 713; 2,186 | 530; 703; 1,694 |
| Saved, from cloud | 317; 435; 582 | 484; 682; 1,189 | 588; 952; 1,613 | 510; 651; 1,692 | 551; 719; 1,694 |
| Saved, from office | 362; 464; 683 | 515; 705; 1,288 | 517; 956; 1,621 | 531; 684; 1,433 | 481; 646; 1,578 |
| Saved, from far | 684; 870; 961 | 783; 1,103; 2,093 | 520; 984; 1,522 | 931; 1,158; 2,186 | 484; 655; 1,445 |
| Shown on another checkout | 340; 507; 999 | 555; 818; 2,175 | 609; 955; 2,036 | 559; 819; 1,814 | 560; 795; 2,134 |
| Shown at cloud | 318; 457; 856 | 529; 772; 1,995 | 592; 944; 1,884 | 528; 746; 1,814 | 555; 777; 1,923 |
| Shown at office | 383; 565; 999 | 610; 872; 2,155 | 655; 989; 1,990 | 595; 839; 1,791 | 573; 838; 2,134 |
| Shown at far | 444; 593; 923 | 660; 937; 2,175 | 642; 963; 2,036 | 774; 1,086; 1,750 | 576; 826; 1,736 |
| A typical commit shown on half, 90% and all machines | 395; 535; 709 | 625; 826; 1,029 | 638; 872; 2,335 | 632; 900; 1,159 | 545; 779; 1,043 |
| **From the start, s:** machines that had saved all, 50%; 90%; last |  | 2.80; 3.87; 5.01 | 2.82; 3.48; 3.98 |  |  |
| **Single requests, ms:** typical; slowest 1% | | | | | |
| Post, cloud | 70; 172 | 72; 192 | 79; 222 | 68; 174 | 68; 169 |
| Listing of the inbox | 66; 176 | 77; 220 | 80; 263 | 80; 211 | 86; 234 |
| Swap | 67; 169 | 82; 310 | 78; 219 | 80; 286 | 71; 208 |
| Read of `head`, cloud | 30; 97 | 33; 107 | 36; 162 | 33; 106 | 33; 107 |
| Read of `head`, far | 230; 297 | 236; 314 | 34; 137 | 270; 526 | 33; 103 |
| **The quickest 90%, until shown** | | | | | |
| Computing | 2.3% | 4.1% | 4.8% | 4.7% | 6.5% |
| Waiting for a core | 0.3% | 0.7% | 0.6% | 0.9% | 1.0% |
| On disk | 0.8% | 0.6% | 0.6% | 0.7% | 0.7% |
| Sending | 3.7% | 3.8% | 3.2% | 4.2% | 3.2% |
| Waiting for the bucket or a link's round trip | 38.2% | 24.4% | 16.0% | 22.7% | 17.9% |
| Waiting for a listing, a round, a poll or a wake | 54.7% | 66.4% | 74.7% | 66.8% | 70.8% |
| Who was last | Machines that had just polled. A third were far. | Far writers, and commits of the first second | Commits of the first half second | Far writers and followers | Commits that were heard late, or met a slow round |

**The limit** is the best that a known protocol could do with this bucket's latencies and rate limits and these links, if CPU were free. It is simulated in `bench/floors/`.
For `everyday` that is a ring, a swap and a poll, with all that writes leave of the run's own $2,830 a month spent on polls. For a crowd it is a post that a listing can read, a swap and an exact poll.
It stores no spare. The far link can carry only 2,841 commits a second to its 200 laptops, which is a lower limit on a `sustained` that lasts.
No protocol with a combiner can beat half a PUT, a GET, half a PUT and a GET, which is 124 ms at the mean beside the bucket.

**Machines mostly wait.** A checkout computes for 1 to 3% of the time, and a crowd's combiner for 48 to 62%. So what must change is how they coordinate.
No host stood out: the worst of twenty had at most 14% of the slowest tenth. Failed requests explain little, even with 1% failing.

## What binds, in order

Times are means for the quickest 90% of `sustained --all-near`, whose commits wait 514 ms to be saved. The changes are proposals, and only the two trials below were run.

| | What | The evidence | What we would change |
|---|---|---|---|
| 1 | The spare | The combiner waits for it before each swap, so a round takes 201 ms and not 120. A commit waits 98 ms for its round, and 71 to confirm it. Checks are 2,200 of the bucket's 5,500 reads a second, and 2 to 4% of reads are refused. | Store it beside the next swap, **and** make fewer checks. The first alone gains little. |
| 2 | Hearing a post | 121 ms, or 140 if it was carried and must be fetched. The combiner lists 122 times a second, and reads 11 MB of XML a second, in which each post appears about 12 times. Only a quarter of its CPU builds rounds. | List less far back, and let a listing alone give a carried post. |
| 3 | A burst's start | For 0.6 to 1.7 s the log makes four or five rounds of one or two proposals. Meanwhile 150 to 460 writers race for `head` and lose, and each uploads it: 143 MB in the slowest run. Of the slowest 5% of commits, 76 to 100% were called in the first second. | Stop racing sooner, and let the first rounds take all that has been heard. This is the burst's p99, of 1.1 to 2.3 s. |
| 4 | Looks and polls | A writer waits 63 ms for a look, and another machine 119 for a poll. In `everyday` that gap is 86 ms, and 220 in the slowest 1%. | For a crowd, spend the reads that 1 frees. For `everyday` the bill sets it. |
| 5 | Distance | A far writer makes three trips of 200 ms in a row: a post, a look and a check. It was 86 to 100% of the slowest 1% of saves wherever there were links. | Let the look bring the proof. |

`everyday` is within 1.2 times its limit. Its slowest 1% of sightings take 396 ms more than the rest. Of that, 206 is the poll and the wait for it, and 77 the wait for a round, which the spare lengthens.

Two **unsafe** copies of the product bound the first gain. Each is one run of `sustained --all-near`, with probes.

| | Commits a second | A round, ms | Confirming, ms | Refused reads | Visible p99, s |
|---|---|---|---|---|---|
| As it is | 2,374 and 2,301 | 201 and 208 | 71 and 73 | 2,952 and 3,160 | 1.04 and 1.12 |
| The next swap does not wait for the spare | 2,590 | 120 | 69 | 7,319 | 1.01 |
| No spare and no check | 3,142 | 115 | 13 | 0 | 0.92 |

The last is near format 3's 3,270. So spares cost a quarter of the rate, and without them it would still be 1.9 times short of the limit.

## What was wrong, and what is doubtful

- *Wrong guess:* that overlapping the spare would bring most of that quarter back. It shortens a round by 40%, but more rounds need more checks, which the bucket refuses.
- The simulation's 3,650 a second is half as much again as real processes make, even with cores to spare. It charges nothing for the combiner's 125 ms of CPU in each round, or for tunnels.
- The probes may cost up to 8% of the rate. One run without them made 2,501, and bursts were no quicker.
- **The hosts' clocks drift.** In `everyday` they had parted by up to 18 ms at the end, where the report claimed 1.6. We first took the moment of a request's effect from the store's clock, and the drift showed as sending.
  A request is now timed by its sender alone, and the report includes the drift. A step that passes between two hosts still has that error, which largely cancels in a mean.
- **Four followers showed nothing for the first 3 or 4 s,** in two runs, while their neighbours kept up. Their times fit [a race](bugs/fifo-01-starting-listener-taken-for-dead.md) that a test then reproduced.
  It is why a typical commit of the near burst took 2.3 s to reach the last machine.
- The store and the checkouts were reused from run to run. The slowest burst followed `sustained`, so `head` was already large.

## The whole large fleet

`large-fleet --share 1 --large-records --records 500000 --lead-in-s 30 --seconds 120 --keep-s 50 --seed 7103 --timeline` ran once, at 0b1752d6. That build has [the changes](a-fleet-at-the-read-limit.md) which ended the model's collapse, and not yet the quicker
confirmation of rounds. Its 11,735 processes ran on thirty hosts of 8 cores, with six fronts before the store. **The store had only 500,000 records.** The model is the same build at `--share 0.02`, once, on a host that other work kept full.
Every answer was right, and each of 2,955 jobs ran once.

| | The fleet | The model | Floor |
|---|---|---|---|
| The bucket's reads a second, and the share refused | 5,040; 5.7% | 5,061; 5.7% | |
| Visible p50 and p99 before the peak, s | 1.7; 7.4 | 1.3; 6.9 | p99 1.6 |
| p99 at lasting runners; office; far; throw-away runners | 6.4; 4.3; 7.0; 7.7 | 2.1; 3.1; 3.5; 7.5 | |
| The peak's commits, p99: the same four | 6.5; 20; 46; 21 | 2.3; 10; 28; 5.7 | |
| Saved p50 and p99: usual; in the peak | 0.53, 3.5; 2.0, 11 | 0.42, 1.7; 1.0, 3.3 | |
| A cold start, p50 and p99 | 1.2; 21 | 1.8; 5.3 | p50 0.16 |
| 600 together | 6.0; 11.7 | 3.2; 4.0 | |
| An office laptop, kB a second | 26 | 23 | |
| A month's bill, $ | 30,100 | 26,200 | 8,950 |

**Under its usual load the fleet does not collapse, and the model has its reads right.** But most of its tails are 1.4 to 4 times the model's, and its bill is 15% higher. It misses the targets of 2 s to show a commit, 1 s for a cold start, and 5 s for 600.
The cold starts include those of the first 30 s, below. Fronts and tunnels add about 8 ms to a request, and the busiest host used 5.5 cores.

| Seconds | What happens | Refused requests a second | Rounds a second | Saved p50; p99, s |
|---|---|---|---|---|
| 0 to 20 | 5,600 runners start to work at once | 7,600 | **0.8** | 5 to 11; 16 to 23 |
| 30 to 70 | The usual load | 0 to 140 | 6.5 | 0.5; 1.1 to 3.2 |
| 70 to 80 | 600 cold starts | 1,900 | 5.2 | 0.64; 2.3 |
| 110 to 120 | The peak | 3,800 | 4.1 | 2.0; 11.6 |
| 160 to 170 | 7,000 runners leave at once | **29,000** | **1.0** | |

- **When all runners start or leave together, the log nearly stops for 10 to 25 s.** The model cannot show this, since one stand-in makes those commits. The bucket refuses the combiner's reads with everyone else's.
  As they left, writers sent 5,200 posts and as many rings a second, so they took the log for calm. It recovered by itself both times.
  In virtual time, 6,000 writers that each made one commit within a second were all saved in 6 s, at 5.6 rounds a second, so that alone does not reproduce it.
- **In calm stretches the wait is for a poll, though no read is refused.** A commit is swapped after 0.3 s. A throw-away machine then polls after 2.1 s at the mean, and 5.8 in the slowest tenth, where the pace is 1.5 s.
  In that tenth, lasting runners show a commit 3 s after their machine's first reply. Neither was traced. Polls may still have been slowed by earlier refusals.
- **After the peak the far link binds.** It was full for 30 s.

*A mistake:* the first try had no fronts, and gave no records. At about the time of the 600 cold starts, the store's one machine began to drop packets and connections, and the harness gave up.
A front now keeps large bodies, and a member tries again if the bucket is unavailable. The clusters for this entry took 130 core-hours, of which that try wasted 31.

## The full tables

### `everyday`: 2,000 checkouts (2,000 awake, 1,400 runners) for 300 s, 2 commits a second and 50 for 2 s a minute, 1% of requests failing (internal)

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `visible_p99_s` | 0.666 | 0.55 | 1.21 |

| From the call, ms: 1,039 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 50 | 121 | 165 | 295 |
| The combiner has it | 83 | 158 | 225 | 309 |
| Round swapped | 181 | 285 | 384 | 504 |
| Spare stored | 252 | 363 | 470 | 666 |
| Saved | 336 | 565 | 867 | 961 |
| Saved, from cloud | 317 | 435 | 520 | 582 |
| Saved, from office | 362 | 464 | 624 | 683 |
| Saved, from far | 684 | 870 | 961 | 961 |
| Shown on another checkout | 340 | 507 | 670 | 999 |
| Shown at cloud | 318 | 457 | 593 | 856 |
| Shown at office | 383 | 565 | 719 | 999 |
| Shown at far | 444 | 593 | 748 | 923 |
| Shown on half of the machines | 395 | 511 | 642 | 690 |
| Shown on 90% of the machines | 535 | 660 | 796 | 842 |
| Shown on the last of the machines | 709 | 876 | 1,015 | 1,106 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 283.6 | 1.1% | 30 | 97 | 5.1 | 0.4 |
| Read of head, far | 653.6 | 1.0% | 230 | 297 | 4.8 | 0.5 |
| Read of head, office | 1,047.2 | 1.0% | 70 | 136 | 4.5 | 0.5 |
| Post, cloud | 2.9 | 1.0% | 70 | 172 | 10 | 0.5 |
| Post, far | 0.5 | 1.3% | 266 | 439 | 8.2 | 0.5 |
| Post, office | 0.7 | 0.5% | 112 | 205 | 4.7 | 0.5 |
| Ring | 4.1 | 1.4% | 81 | 322 | 8.2 | 0.7 |
| Read of the bell | 40.2 | 1.1% | 30 | 96 | 5.0 | 0.1 |
| Listing of the inbox | 3.1 | 1.1% | 66 | 176 | 5.5 | 6.2 |
| Read of a post | 0.3 | 0.0% | 31 | 70 | 5.5 | 0.8 |
| Swap | 3.3 | 0.7% | 67 | 169 | 6.4 | 72.2 |
| Put of a spare or segment | 3.4 | 0.9% | 65 | 151 | 5.0 | 1.5 |
| Read of a spare | 5.3 | 0.9% | 36 | 259 | 5.2 | 0.1 |
| Read of the anchor | 7.2 | 1.4% | 33 | 253 | 5.0 | 0.0 |
| Read of a segment | 0.0 | 0.0% | 32 | 43 | 5.2 | 61.2 |
| Other read | 3.6 | 0.7% | 29 | 93 | 3.9 | 0.2 |
| Other listing | 2.5 | 0.9% | 74 | 329 | 5.4 | 26.2 |
| Other write | 5.6 | 1.1% | 72 | 294 | 4.6 | 0.5 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 10 | 3.9 | 0.4 | 2.4 | 0.1 | 1.2 | 2.4 | 14 | 12 |
| The post, until it is stored | 41 |  |  |  | 4.2 | 36 |  | 126 | 137 |
| Until the combiner has it | 34 |  |  |  |  |  | 34 | 41 | 50 |
| Until its round begins | 56 |  |  |  |  |  | 56 | 59 | 91 |
| Building the round | 3.6 | 3.0 | 0.3 | 0.0 | 0.0 | 0.2 | 0.0 | 3.6 | 3.0 |
| The swap, until it takes effect | 35 |  |  |  | 2.9 | 32 |  | 38 | 43 |
| Until the writer's machine looks | 29 |  |  |  |  |  | 29 | 28 | 54 |
| That look | 40 |  |  |  | 4.7 | 35 |  | 170 | 220 |
| Confirming the round | 84 | 6.6 | 2.7 |  | 6.9 | 59 | 8.9 | 222 | 284 |
| **In all** | 331 | 4.1% | 1.0% | 0.7% | 5.7% | 49.4% | 39.1% | 701 | 895 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 10 | 4.0 | 0.3 | 2.5 | 0.1 | 1.2 | 2.2 | 15 | 22 |
| The post, until it is stored | 47 |  |  |  | 4.0 | 43 |  | 65 | 73 |
| Until the combiner has it | 33 |  |  |  |  |  | 33 | 48 | 70 |
| Until its round begins | 52 |  |  |  |  |  | 52 | 88 | 129 |
| Building the round | 3.6 | 3.0 | 0.3 | 0.0 | 0.0 | 0.2 | 0.0 | 3.4 | 3.4 |
| The swap, until it takes effect | 34 |  |  |  | 2.9 | 32 |  | 39 | 43 |
| Until the other machine polls | 86 |  |  |  |  |  | 86 | 193 | 220 |
| That poll | 53 |  |  |  | 4.9 | 48 |  | 107 | 125 |
| Waking, applying and reading | 6.7 | 0.7 | 0.3 | 0.0 | 0.0 | 0.3 | 5.5 | 20 | 37 |
| **In all** | 327 | 2.3% | 0.3% | 0.8% | 3.7% | 38.2% | 54.7% | 578 | 723 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 12.0% | 1.9% | 0.3% | 3.4% | 82.2% | 0.2% |
| A checkout, cloud | 0.7% | 0.8% | 0.0% | 0.1% | 0.7% | 97.7% |
| A checkout, office | 0.7% | 0.2% | 0.0% | 1.2% | 18.2% | 79.7% |
| A checkout, far | 0.9% | 0.2% | 0.0% | 1.5% | 73.2% | 24.3% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 50% |
| Building, ms | 4.0 |
| The swap, ms | 73 |
| Waiting for the spare, ms | 76 |
| Until the next is begun, ms | 13 |
| **In all**, ms | 165 |
| Proposals | 5 |
| `head`, kB | 75 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 9% | 90% | 100% |
| Saved: a request failed in its longest step | 9% | 11% | 9% |
| Saved: ended on the worst host | 6% | 10% | 9% |
| Shown: written at far | 9% | 24% | 34% |
| Shown: a request failed in its longest step | 6% | 6% | 12% |
| Shown: ended on the worst host | 5% | 8% | 8% |
| Shown: at far | 10% | 28% | 34% |

### `burst`: 1,400 writers among 2,000 checkouts make 5,000 commits

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `all_saved_s` | 5.013 | 4.234 | 1.18 |
| `visible_p99_s` | 1.084 | 0.857 | 1.26 |

| From the start, s: machines' last commits | 50% | 90% | Last |
|---|---|---|---|
| Called | 2.30 | 3.17 | 4.21 |
| Post stored | 2.40 | 3.29 | 4.36 |
| The combiner has it | 2.50 | 3.37 | 4.36 |
| Round swapped | 2.58 | 3.49 | 4.61 |
| Spare stored | 2.64 | 3.56 | 4.72 |
| Saved | 2.80 | 3.87 | 5.01 |
| Saved, cloud | 2.89 | 3.42 | 3.64 |
| Saved, office | 2.50 | 2.94 | 3.38 |
| Saved, far | 3.72 | 4.26 | 5.01 |
| All commits shown | 4.88 | 5.01 | 5.13 |

| From the call, ms: 5,000 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 60 | 152 | 414 | 1,336 |
| The combiner has it | 196 | 350 | 669 | 1,442 |
| Round swapped | 323 | 539 | 815 | 1,598 |
| Spare stored | 383 | 595 | 880 | 1,702 |
| Saved | 513 | 754 | 1,132 | 2,093 |
| Saved, from cloud | 484 | 682 | 862 | 1,189 |
| Saved, from office | 515 | 705 | 1,001 | 1,288 |
| Saved, from far | 783 | 1,103 | 1,794 | 2,093 |
| Shown on another checkout | 555 | 818 | 1,075 | 2,175 |
| Shown at cloud | 529 | 772 | 1,024 | 1,995 |
| Shown at office | 610 | 872 | 1,128 | 2,155 |
| Shown at far | 660 | 937 | 1,183 | 2,175 |
| Shown on half of the machines | 625 | 745 | 948 | 1,123 |
| Shown on 90% of the machines | 826 | 967 | 1,117 | 1,317 |
| Shown on the last of the machines | 1,029 | 1,160 | 1,332 | 1,426 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 635.4 | 0.0% | 33 | 107 | 8.6 | 10.8 |
| Read of head, far | 687.5 | 0.0% | 236 | 314 | 12 | 20.6 |
| Read of head, office | 1,220.9 | 0.0% | 73 | 139 | 7.5 | 23.1 |
| Post, cloud | 353.7 | 0.0% | 72 | 192 | 12 | 0.9 |
| Post, far | 104.7 | 0.0% | 273 | 396 | 11 | 0.5 |
| Post, office | 209.1 | 0.0% | 109 | 210 | 7.6 | 0.5 |
| Ring | 212.7 | 0.0% | 82 | 316 | 9.8 | 0.7 |
| Read of the bell | 53.5 | 0.0% | 38 | 245 | 11 | 0.4 |
| Listing of the inbox | 191.1 | 0.0% | 77 | 220 | 9.9 | 57.8 |
| Read of a post | 254.0 | 0.0% | 37 | 127 | 14 | 1.8 |
| Swap | 42.3 | 0.0% | 82 | 310 | 13 | 58.0 |
| Put of a spare or segment | 7.0 | 0.0% | 63 | 108 | 5.6 | 19.9 |
| Read of a spare | 492.9 | 0.0% | 61 | 275 | 8.4 | 0.1 |
| Read of the anchor | 453.6 | 0.0% | 63 | 264 | 9.2 | 0.0 |
| Other write | 3.2 | 0.0% | 74 | 178 | 9.0 | 118.5 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 23 | 4.2 | 2.0 | 3.0 | 1.3 | 3.5 | 9.1 | 147 | 450 |
| The post, until it is stored | 46 |  |  |  | 4.6 | 42 |  | 104 | 136 |
| Until the combiner has it | 132 |  |  |  |  |  | 132 | 181 | 235 |
| Until its round begins | 83 |  |  |  |  |  | 83 | 96 | 87 |
| Building the round | 16 | 16 | 0.4 | 0.0 | 0.0 | 0.0 |  | 21 | 13 |
| The swap, until it takes effect | 30 |  |  |  | 4.5 | 26 |  | 32 | 25 |
| Until the writer's machine looks | 45 |  |  |  |  |  | 45 | 47 | 36 |
| That look | 53 |  |  |  | 8.5 | 45 |  | 152 | 224 |
| Confirming the round | 74 | 3.6 | 1.9 |  | 3.5 | 29 | 36 | 147 | 189 |
| **In all** | 502 | 4.7% | 0.9% | 0.6% | 4.4% | 28.8% | 60.7% | 926 | 1,396 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 25 | 4.5 | 2.2 | 3.0 | 1.4 | 5.2 | 8.7 | 130 | 425 |
| The post, until it is stored | 51 |  |  |  | 4.7 | 46 |  | 66 | 99 |
| Until the combiner has it | 130 |  |  |  |  |  | 130 | 204 | 232 |
| Until its round begins | 81 |  |  |  |  |  | 81 | 107 | 91 |
| Building the round | 16 | 16 | 0.4 | 0.0 | 0.0 | 0.0 |  | 20 | 16 |
| The swap, until it takes effect | 30 |  |  |  | 4.4 | 26 |  | 32 | 30 |
| Until the other machine polls | 81 |  |  |  |  |  | 81 | 157 | 155 |
| That poll | 61 |  |  |  | 9.7 | 51 |  | 98 | 107 |
| Waking, applying and reading | 61 | 1.6 | 1.1 | 0.0 | 0.3 | 2.7 | 56 | 132 | 111 |
| **In all** | 536 | 4.1% | 0.7% | 0.6% | 3.8% | 24.4% | 66.4% | 945 | 1,265 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 52.0% | 2.4% | 0.5% | 2.4% | 42.8% | 0.0% |
| A checkout, cloud | 2.2% | 2.1% | 0.4% | 1.4% | 6.5% | 87.5% |
| A checkout, office | 2.1% | 0.7% | 0.2% | 4.1% | 37.7% | 55.1% |
| A checkout, far | 2.0% | 0.9% | 0.3% | 4.9% | 78.7% | 13.1% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 94% |
| Building, ms | 9.0 |
| The swap, ms | 65 |
| Waiting for the spare, ms | 64 |
| Until the next is begun, ms | 8.3 |
| **In all**, ms | 146 |
| Proposals | 174 |
| `head`, kB | 247 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 10% | 59% | 94% |
| Saved: a request failed in its longest step | 0% | 0% | 0% |
| Saved: ended on the worst host | 5% | 13% | 14% |
| Shown: written at far | 10% | 21% | 52% |
| Shown: a request failed in its longest step | 0% | 0% | 0% |
| Shown: ended on the worst host | 5% | 7% | 7% |
| Shown: at far | 10% | 22% | 25% |
| Writers: at far | 10% | 79% | 100% |
| Writers: calls, with refused ones | 3.7 | 4.2 | 4.8 |
| Writers: first call, ms | 485 | 521 | 521 |

### `sustained`: 1,400 writers among 2,000 checkouts for 20 s

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `commits_per_s` | 2,359.95 | 4,603.8 | 1.95 |

| From the call, ms: 48,536 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 56 | 111 | 229 | 1,459 |
| The combiner has it | 176 | 247 | 401 | 1,564 |
| Round swapped | 335 | 462 | 657 | 1,760 |
| Spare stored | 411 | 547 | 750 | 1,859 |
| Saved | 522 | 713 | 1,117 | 2,186 |
| Saved, from cloud | 510 | 651 | 829 | 1,692 |
| Saved, from office | 531 | 684 | 875 | 1,433 |
| Saved, from far | 931 | 1,158 | 1,453 | 2,186 |
| Shown on another checkout | 559 | 819 | 1,129 | 1,814 |
| Shown at cloud | 528 | 746 | 983 | 1,814 |
| Shown at office | 595 | 839 | 1,028 | 1,791 |
| Shown at far | 774 | 1,086 | 1,384 | 1,750 |
| Shown on half of the machines | 632 | 761 | 959 | 1,077 |
| Shown on 90% of the machines | 900 | 1,086 | 1,239 | 1,267 |
| Shown on the last of the machines | 1,159 | 1,487 | 1,672 | 1,752 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 523.1 | 0.0% | 33 | 106 | 8.5 | 23.7 |
| Read of head, far | 596.5 | 0.0% | 270 | 526 | 66 | 49.2 |
| Read of head, office | 1,301.9 | 0.0% | 74 | 143 | 8.9 | 45.0 |
| Post, cloud | 267.4 | 0.0% | 68 | 174 | 9.2 | 3.1 |
| Post, far | 141.0 | 0.0% | 300 | 432 | 38 | 0.5 |
| Post, office | 472.1 | 0.0% | 106 | 207 | 6.5 | 0.5 |
| Ring | 52.1 | 0.0% | 86 | 298 | 11 | 0.7 |
| Read of the bell | 12.3 | 0.0% | 39 | 248 | 11 | 0.4 |
| Listing of the inbox | 252.0 | 0.0% | 80 | 211 | 11 | 68.2 |
| Read of a post | 356.3 | 0.0% | 33 | 110 | 9.8 | 4.4 |
| Swap | 15.2 | 0.0% | 80 | 286 | 9.0 | 157.4 |
| Put of a spare or segment | 8.4 | 0.0% | 67 | 174 | 6.9 | 71.5 |
| Read of a spare | 787.8 | 0.0% | 66 | 308 | 9.8 | 0.1 |
| Read of the anchor | 705.0 | 0.0% | 67 | 312 | 10 | 0.0 |
| Read of a segment | 1.1 | 0.0% | 46 | 118 | 33 | 369.5 |
| Other read | 36.1 | 0.0% | 276 | 367 | 48 | 0.2 |
| Other listing | 0.2 | 0.0% | 140 | 214 | 16 | 202.1 |
| Other write | 36.5 | 0.0% | 74 | 375 | 13 | 16.6 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 19 | 2.8 | 2.5 | 3.7 | 0.0 | 0.0 | 10 | 47 | 146 |
| The post, until it is stored | 40 |  |  |  | 3.5 | 37 |  | 106 | 136 |
| Until the combiner has it | 116 |  |  |  |  |  | 116 | 120 | 138 |
| Until its round begins | 95 |  |  |  |  |  | 95 | 145 | 151 |
| Building the round | 22 | 21 | 0.9 | 0.1 |  | 0.0 |  | 24 | 22 |
| The swap, until it takes effect | 39 |  |  |  | 5.5 | 33 |  | 41 | 43 |
| Until the writer's machine looks | 56 |  |  |  |  |  | 56 | 95 | 129 |
| That look | 45 |  |  |  | 8.0 | 37 |  | 181 | 296 |
| Confirming the round | 78 | 3.3 | 3.3 |  | 2.3 | 20 | 49 | 133 | 178 |
| **In all** | 509 | 5.4% | 1.3% | 0.7% | 3.8% | 24.8% | 63.9% | 892 | 1,241 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 19 | 2.9 | 2.6 | 3.8 | 0.1 | 0.4 | 9.7 | 46 | 128 |
| The post, until it is stored | 46 |  |  |  | 4.3 | 42 |  | 52 | 60 |
| Until the combiner has it | 114 |  |  |  |  |  | 114 | 141 | 151 |
| Until its round begins | 95 |  |  |  |  |  | 95 | 142 | 141 |
| Building the round | 22 | 21 | 0.9 | 0.1 |  | 0.0 |  | 24 | 26 |
| The swap, until it takes effect | 39 |  |  |  | 5.5 | 33 |  | 40 | 41 |
| Until the other machine polls | 110 |  |  |  |  |  | 110 | 212 | 308 |
| That poll | 60 |  |  |  | 13 | 47 |  | 180 | 315 |
| Waking, applying and reading | 37 | 1.4 | 1.3 | 0.0 | 0.2 | 0.9 | 34 | 117 | 101 |
| **In all** | 542 | 4.7% | 0.9% | 0.7% | 4.2% | 22.7% | 66.8% | 955 | 1,272 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 48.0% | 4.3% | 4.1% | 1.8% | 41.8% | 0.0% |
| A checkout, cloud | 1.9% | 2.5% | 0.7% | 0.7% | 3.3% | 90.8% |
| A checkout, office | 2.2% | 0.9% | 0.3% | 4.5% | 44.6% | 47.5% |
| A checkout, far | 2.0% | 1.1% | 0.2% | 16.0% | 74.2% | 6.5% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 95% |
| Building, ms | 21 |
| The swap, ms | 79 |
| Waiting for the spare, ms | 71 |
| Until the next is begun, ms | 12 |
| **In all**, ms | 183 |
| Proposals | 451 |
| `head`, kB | 446 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 6% | 55% | 86% |
| Saved: a request failed in its longest step | 0% | 0% | 0% |
| Saved: ended on the worst host | 4% | 14% | 13% |
| Shown: written at far | 6% | 10% | 16% |
| Shown: a request failed in its longest step | 0% | 0% | 0% |
| Shown: ended on the worst host | 6% | 8% | 8% |
| Shown: at far | 10% | 41% | 75% |

### `sustained`, all near: 1,400 writers among 2,000 checkouts for 20 s

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `commits_per_s` | 2,373.8 | 5,853.3 | 2.47 |

| From the call, ms: 48,827 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 50 | 85 | 160 | 1,234 |
| The combiner has it | 177 | 256 | 406 | 1,279 |
| Round swapped | 355 | 500 | 718 | 1,438 |
| Spare stored | 430 | 588 | 838 | 1,534 |
| Saved | 530 | 703 | 979 | 1,694 |
| Saved, from cloud | 551 | 719 | 988 | 1,694 |
| Saved, from office | 481 | 646 | 937 | 1,578 |
| Saved, from far | 484 | 655 | 952 | 1,445 |
| Shown on another checkout | 560 | 795 | 1,033 | 2,134 |
| Shown at cloud | 555 | 777 | 1,023 | 1,923 |
| Shown at office | 573 | 838 | 1,063 | 2,134 |
| Shown at far | 576 | 826 | 1,041 | 1,736 |
| Shown on half of the machines | 545 | 709 | 926 | 1,367 |
| Shown on 90% of the machines | 779 | 937 | 1,106 | 1,547 |
| Shown on the last of the machines | 1,043 | 1,506 | 2,382 | 2,794 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 521.8 | 2.0% | 33 | 107 | 7.8 | 24.3 |
| Read of head, far | 730.4 | 2.3% | 33 | 103 | 7.5 | 41.6 |
| Read of head, office | 1,467.1 | 2.2% | 32 | 99 | 7.2 | 41.4 |
| Post, cloud | 267.8 | 0.0% | 68 | 169 | 8.0 | 3.1 |
| Post, far | 265.1 | 0.0% | 67 | 169 | 6.2 | 0.5 |
| Post, office | 528.5 | 0.0% | 66 | 167 | 5.9 | 0.5 |
| Ring | 57.4 | 0.0% | 69 | 171 | 9.6 | 0.7 |
| Read of the bell | 13.7 | 0.0% | 33 | 142 | 13 | 0.4 |
| Listing of the inbox | 225.9 | 1.4% | 86 | 234 | 16 | 90.2 |
| Read of a post | 367.4 | 3.6% | 36 | 154 | 15 | 4.2 |
| Swap | 16.5 | 0.0% | 71 | 208 | 10 | 132.7 |
| Put of a spare or segment | 10.4 | 0.0% | 68 | 155 | 7.1 | 74.9 |
| Read of a spare | 1,247.6 | 3.3% | 31 | 99 | 6.3 | 0.1 |
| Read of the anchor | 979.2 | 2.7% | 32 | 100 | 6.5 | 0.0 |
| Read of a segment | 0.9 | 0.0% | 47 | 67 | 17 | 418.5 |
| Other read | 0.1 | 0.0% | 17 | 43 | 4.3 | 28.8 |
| Other listing | 0.4 | 0.0% | 142 | 209 | 14 | 170.3 |
| Other write | 13.4 | 0.0% | 67 | 170 | 8.0 | 45.6 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 17 | 2.8 | 2.4 | 3.5 | 0.0 | 0.0 | 8.7 | 45 | 176 |
| The post, until it is stored | 36 |  |  |  | 3.0 | 33 |  | 39 | 40 |
| Until the combiner has it | 121 |  |  |  |  |  | 121 | 198 | 336 |
| Until its round begins | 98 |  |  |  |  |  | 98 | 201 | 213 |
| Building the round | 32 | 30 | 1.2 | 0.2 | 0.0 | 0.0 |  | 34 | 33 |
| The swap, until it takes effect | 40 |  |  |  | 6.2 | 34 |  | 57 | 63 |
| Until the writer's machine looks | 63 |  |  |  |  |  | 63 | 68 | 65 |
| That look | 36 |  |  |  | 7.0 | 29 |  | 40 | 38 |
| Confirming the round | 71 | 3.7 | 3.4 |  | 3.2 | 18 | 43 | 129 | 179 |
| **In all** | 514 | 7.1% | 1.4% | 0.7% | 3.8% | 22.1% | 64.9% | 811 | 1,144 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 18 | 2.9 | 2.7 | 3.7 | 0.0 | 0.1 | 8.8 | 39 | 124 |
| The post, until it is stored | 36 |  |  |  | 3.1 | 33 |  | 39 | 39 |
| Until the combiner has it | 123 |  |  |  |  |  | 123 | 178 | 292 |
| Until its round begins | 102 |  |  |  |  |  | 102 | 165 | 195 |
| Building the round | 32 | 30 | 1.2 | 0.2 | 0.0 | 0.0 |  | 33 | 31 |
| The swap, until it takes effect | 41 |  |  |  | 6.3 | 35 |  | 47 | 50 |
| Until the other machine polls | 119 |  |  |  |  |  | 119 | 218 | 198 |
| That poll | 36 |  |  |  | 7.6 | 28 |  | 38 | 39 |
| Waking, applying and reading | 33 | 1.5 | 1.4 | 0.0 | 0.1 | 0.7 | 29 | 149 | 199 |
| **In all** | 539 | 6.5% | 1.0% | 0.7% | 3.2% | 17.9% | 70.8% | 906 | 1,168 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 62.3% | 2.7% | 5.3% | 3.7% | 26.1% | 0.0% |
| A checkout, cloud | 1.9% | 2.7% | 0.7% | 0.6% | 3.3% | 90.9% |
| A checkout, office | 3.0% | 1.1% | 0.4% | 4.4% | 26.0% | 65.1% |
| A checkout, far | 2.8% | 1.2% | 0.4% | 4.7% | 26.1% | 64.9% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 92% |
| Building, ms | 30 |
| The swap, ms | 82 |
| Waiting for the spare, ms | 72 |
| Until the next is begun, ms | 17 |
| **In all**, ms | 201 |
| Proposals | 517 |
| `head`, kB | 448 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 11% | 6% | 10% |
| Saved: a request failed in its longest step | 9% | 19% | 13% |
| Saved: ended on the worst host | 5% | 11% | 11% |
| Shown: written at far | 11% | 7% | 6% |
| Shown: a request failed in its longest step | 6% | 8% | 12% |
| Shown: ended on the worst host | 6% | 9% | 9% |
| Shown: at far | 10% | 13% | 11% |
