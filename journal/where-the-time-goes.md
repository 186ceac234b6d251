# Where the time goes

## The questions

Runs on one host of 32 cores have left two questions that only more machines can answer. Both were asked before, at 35b43233 and 0b1752d6, and the product has changed since.

1. One host's cores hide what [the changes for crowds](a-crowd-on-a-full-host.md) and to confirmation did to `burst`, `sustained` and `everyday`. What do they reach on twenty hosts, and what binds?
   **No gain shows.** Far fewer reads are refused, but a round is as long as it was.
2. [Channels](channels-to-the-end.md), [one pace](one-pace-for-a-fleet.md) and [the answer to storms](storms.md) were tuned on a model of 2%. Its tails were 1.4 to 4 times too kind before, and it cannot show thousands of runners that start or leave together.
   Do 10,000 real checkouts on one bucket now show a commit within about 2 s at p99? What do the peak, 600 starts and the mass start and exit cost?
   [The p99 is](#the-whole-large-fleet) **2.1 s in calm, 2.7 with 600 starts, and 10.6 in a peak.**

Every figure is of bf21f837, unless it is called earlier. The two clusters took 110 core-hours.

Two more are now open, and one host cannot answer either.

3. A crowd fills 32 cores, and release 0.4.0 was not run on the twenty hosts, so it could not be ranked against this one. Run in turn on the same hosts, which is quicker at `sustained`, `burst` and `everyday`?
4. The whole large fleet has run only with 500,000 records, no mirror and no failure. One host holds about 2% of it, and that model's tails are too kind.
   What do 10,000 real checkouts do on tens of millions of records, when a third of the cloud's machines and the combiner's are lost in the peak? And with a mirror?

## The table

This is the product at full size: 2,000 checkouts and 40 million records (0.8 GB), on one bucket with the `s3` profile. They ran on twenty virtual machines of 8 AMD EPYC cores, and the store on another.
No host used over 5.5 cores at the mean. Traffic went through tunnels that use those cores, and add 5 to 20 ms to a request. Every answer was right.
`tools/main_job.sh NAME` makes the [full tables](#the-full-tables) again, and [the benchmarks' page](../src/bucketlog_lab/bench/README.md#where-the-time-goes) says how each use of time is measured.

| | `everyday` | `burst` | `burst`, all near | `sustained` | `sustained`, all near |
|---|---|---|---|---|---|
| The figure | Visible p99 | All saved | All saved | Commits a second | Commits a second |
| **Measured** | **0.825 s** | **6.38 s** | **5.07 s** | **1,950** | **2,175** |
| A second run, with seed 2 | | 5.85 | 4.41 | | 2,520 |
| Earlier, on other hosts | 0.666 | 5.01 to 6.35 | 3.98 to 4.14 | 2,360 | 2,301 to 2,501 |
| The limit, modelled | 0.55 | 4.23 | 2.36 | 4,604 | 5,853 |
| Times the limit | 1.5 | 1.4 to 1.5 | 1.9 to 2.2 | 2.4 | 2.3 to 2.7 |
| **From the call, ms:** 50%; 90%; last | | | | | |
| Post stored | 51; 139; 884 | 69; 182; 1,942 | 61; 167; 971 | 60; 140; 4,085 | 54; 98; 1,388 |
| The combiner has it | 87; 178; 1,137 | 213; 411; 2,044 | 215; 576; 1,325 | 195; 302; 4,223 | 187; 273; 1,479 |
| Round swapped | 187; 321; 1,265 | 386; 653; 2,221 | 382; 779; 1,498 | 378; 553; 4,525 | 369; 517; 1,622 |
| Spare stored | 264; 416; 1,327 | 474; 723; 2,281 | 463; 872; 1,542 | 458; 634; 4,599 | 451; 604; 1,691 |
| Saved | 337; 566; 1,788 | 614; 991; 3,436 | 596; 1,017; 1,928 | 582; 865; 5,096 | 577; 750; 1,849 |
| Saved, from cloud | 306; 484; 1,788 | 567; 890; 2,249 | 588; 972; 1,922 | 544; 738; 3,537 | 554; 740; 1,849 |
| Saved, from office | 357; 516; 1,537 | 663; 942; 1,842 | 608; 1,088; 1,928 | 673; 850; 3,278 | 630; 762; 1,618 |
| Saved, from far | 607; 784; 1,314 | 952; 1,313; 3,436 | 612; 1,101; 1,738 | 999; 1,303; 5,096 | 629; 774; 1,774 |
| Shown on another checkout | 363; 550; 1,550 | 629; 971; 2,724 | 640; 1,008; 2,016 | 601; 907; 4,673 | 571; 828; 1,930 |
| Shown at cloud | 340; 507; 1,503 | 612; 948; 2,724 | 638; 1,011; 2,016 | 579; 861; 4,673 | 576; 829; 1,849 |
| Shown at office | 408; 594; 1,510 | 646; 989; 2,537 | 639; 995; 2,009 | 606; 915; 3,799 | 561; 824; 1,930 |
| Shown at far | 465; 637; 1,550 | 715; 1,071; 2,592 | 654; 1,008; 1,993 | 764; 1,120; 3,082 | 559; 834; 1,650 |
| A typical commit shown on half, 90% and all machines | 407; 546; 793 | 637; 865; 1,408 | 599; 855; 1,129 | 641; 902; 1,329 | 557; 813; 1,138 |
| **From the start, s:** machines that had saved all, 50%; 90%; last |  | 3.37; 4.40; 6.38 | 3.18; 3.66; 5.07 |  |  |
| **Single requests, ms:** typical; slowest 1% | | | | | |
| Post, cloud | 72; 267 | 75; 266 | 88; 225 | 76; 364 | 76; 205 |
| Listing of the inbox | 65; 182 | 74; 216 | 77; 271 | 91; 352 | 85; 257 |
| Swap | 66; 183 | 92; 377 | 88; 221 | 217; 978 | 79; 182 |
| Read of `head`, cloud | 31; 113 | 36; 175 | 44; 131 | 41; 991 | 38; 129 |
| Read of `head`, far | 231; 309 | 237; 383 | 40; 121 | 255; 617 | 38; 121 |
| **The quickest 90%, until shown** | | | | | |
| Computing | 2.2% | 4.2% | 3.7% | 7.0% | 6.5% |
| Waiting for a core | 1.0% | 2.3% | 1.8% | 1.6% | 1.6% |
| On disk | 1.0% | 0.9% | 0.6% | 0.7% | 0.9% |
| Sending | 4.1% | 4.2% | 6.2% | 4.6% | 5.3% |
| Waiting for the bucket or a link's round trip | 36.8% | 23.0% | 15.4% | 21.8% | 17.1% |
| Waiting for a listing, a round, a poll or a wake | 54.8% | 65.5% | 72.3% | 64.3% | 68.7% |
| Who was last | Writers and followers on one slow host | Far writers, and one slow host | One slow host | Commits of the first 2 s, and far ones | One slow host |

**The limit** is the best that a known protocol could do with this bucket's latencies and rate limits and these links, if CPU were free. It is simulated in `bench/floors/`.
For `everyday` that is a ring, a swap and a poll, with all that writes leave of the run's own $2,860 a month spent on polls. For a crowd it is a post that a listing can read, a swap and an exact poll.
It stores no spare. The far link can carry only 2,841 commits a second to its 200 laptops, which is a lower limit on a `sustained` that lasts.
No protocol with a combiner can beat half a PUT, a GET, half a PUT and a GET, which is 124 ms at the mean beside the bucket.

**Machines mostly wait.** A checkout computes for 1 to 3% of the time, and a crowd's combiner for 43 to 59%. So what must change is how they coordinate.

**These hosts were worse than the earlier ones, so the two sets cannot be ranked.** Two of them lost 1.5 and 2.1 cores to other virtual machines, and the store's lost 0.8. In `sustained --all-near`, sending a read of `head` took 13 to 15 ms, against 7 to 8.
In `everyday`, one host wrote 77% of the slowest 1% of sightings, and all of the slowest 1% of saves ended on one host. Without those two hosts' writers and followers, a sample's visible p99 is 0.656 s and the saved p99 0.74.
We chose them after seeing the result. The old product was not run on these hosts, so a real loss is not ruled out, most of all in the near burst.

## What binds, in order

Times are means for the quickest 90% of `sustained --all-near`, whose commits wait 558 ms to be saved. The changes are proposals.

| | What | The evidence | What we would change |
|---|---|---|---|
| 1 | The spare | The combiner waits 80 ms for it before each swap, so a round takes 213 ms. A commit waits 102 ms for its round, and 102 to confirm it. Checks have fallen from 2,200 reads a second to 1,000, and refused reads from about 3,000 a run to 0 and 9. Confirming took 71 ms then. | Store it beside the next swap. The read limit spoilt that before, and now has a little room. |
| 2 | Hearing a post | 128 ms. There are 229 listings a second, of 53 kB each, and 349 reads of posts. | List less far back, and let a listing alone give a carried post. |
| 3 | A crowd's start | For 0.8 to 1.0 s the log makes four rounds of one to three proposals, and 160 to 230 swaps are lost. In `sustained` with links it took 2.4 s and three combiners, so its first 5 s made 1,095 commits a second and its p99 was 2.4 s. | Let the first rounds take all that has been heard. |
| 4 | Looks and polls | A writer waits 52 ms for a look, and another machine 106 for a poll. Reads of `head` are 3,600 of the bucket's 5,500 a second. In `everyday` the gap is 91 ms. | For a crowd, a mirror. For `everyday` the bill sets it. |
| 5 | Distance | A far writer's median save in `everyday` is 607 ms, against 306 in the cloud. It was 684. Far writers are 86 to 100% of the last 1% to finish a burst. | Nothing short of a nearer bucket. |

Earlier, two **unsafe** copies of 35b43233 bounded the first gain, in one run each.

| `sustained --all-near` | Commits a second | A round, ms | Confirming, ms | Refused reads | Visible p99, s |
|---|---|---|---|---|---|
| As it was | 2,374 and 2,301 | 201 and 208 | 71 and 73 | 2,952 and 3,160 | 1.04 and 1.12 |
| The next swap does not wait for the spare | 2,590 | 120 | 69 | 7,319 | 1.01 |
| No spare and no check | 3,142 | 115 | 13 | 0 | 0.92 |

The last is near format 3's 3,270. So spares cost a quarter of the rate, and without them it would still be 1.9 times short of the limit.

## What was wrong, and what is doubtful

- *Wrong guess:* that overlapping the spare would bring most of that quarter back. It shortened a round by 40%, but more rounds needed more checks, which the bucket refused.
- Halving the checks ended the refusals, and did not raise the rate. The changes for a crowd's start act when cores are short, and show nothing here.
- [The simulation's](confirming-once.md) 3,650 a second is half as much again as real processes make. It charges nothing for the combiner's CPU, or for tunnels.
- The probes may cost up to 8% of the rate, by one earlier run without them.
- **The hosts' clocks drift,** by up to 19 ms in `everyday`. So a request is timed by its sender alone. A step that passes between two hosts still has that error, which largely cancels in a mean.
- The earlier runs found [a race](bugs/fifo-01-starting-listener-taken-for-dead.md) that left four followers blind for 3 or 4 s.
- The store and the checkouts were reused from run to run. The second burst followed `sustained`, so `head` was already large.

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

**Untraced:** one throw-away runner showed nothing for 77 s from the peak on, and sent no request for 38 of them, while its two neighbours kept up. The next worst was 26 s. It may have been held in a `get`, or by the harness.

*Mistakes:* an earlier try had no fronts, and the store's one machine dropped connections, which wasted 31 core-hours. This time all the hosts idled for over a minute while the first audited the run and deleted the census's markers one by one.

## The full tables

The large fleet's cover its whole run, with the start and the peak. Their times until a commit is shown leave out throw-away runners.

### `everyday`: 2,000 checkouts (2,000 awake, 1,400 runners) for 300 s, 2 commits a second and 50 for 2 s a minute, 1% of requests failing (internal)

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `visible_p99_s` | 0.825 | 0.547 | 1.51 |

| From the call, ms: 1,038 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 51 | 139 | 378 | 884 |
| The combiner has it | 87 | 178 | 444 | 1,137 |
| Round swapped | 187 | 321 | 520 | 1,265 |
| Spare stored | 264 | 416 | 632 | 1,327 |
| Saved | 337 | 566 | 968 | 1,788 |
| Saved, from cloud | 306 | 484 | 968 | 1,788 |
| Saved, from office | 357 | 516 | 633 | 1,537 |
| Saved, from far | 607 | 784 | 1,314 | 1,314 |
| Shown on another checkout | 363 | 550 | 829 | 1,550 |
| Shown at cloud | 340 | 507 | 780 | 1,503 |
| Shown at office | 408 | 594 | 856 | 1,510 |
| Shown at far | 465 | 637 | 901 | 1,550 |
| Shown on half of the machines | 407 | 517 | 630 | 725 |
| Shown on 90% of the machines | 546 | 658 | 769 | 887 |
| Shown on the last of the machines | 793 | 1,006 | 1,138 | 1,213 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 283.2 | 1.0% | 31 | 113 | 7.4 | 0.4 |
| Read of head, far | 648.9 | 1.0% | 231 | 309 | 7.0 | 0.5 |
| Read of head, office | 1,044.5 | 1.0% | 71 | 141 | 5.9 | 0.5 |
| Post, cloud | 2.9 | 0.7% | 72 | 267 | 19 | 0.5 |
| Post, far | 0.5 | 0.0% | 268 | 428 | 11 | 0.5 |
| Post, office | 0.7 | 1.4% | 107 | 219 | 7.2 | 0.5 |
| Ring | 3.9 | 1.1% | 84 | 359 | 15 | 0.7 |
| Read of the bell | 41.0 | 0.9% | 29 | 93 | 3.7 | 0.1 |
| Listing of the inbox | 3.2 | 0.6% | 65 | 182 | 4.1 | 8.8 |
| Read of a post | 0.3 | 0.0% | 29 | 77 | 4.0 | 0.9 |
| Swap | 3.3 | 1.1% | 66 | 183 | 4.9 | 71.3 |
| Put of a spare or segment | 3.4 | 0.9% | 64 | 160 | 3.7 | 1.5 |
| Read of a spare | 15.6 | 0.9% | 71 | 464 | 24 | 0.1 |
| Read of the anchor | 6.9 | 1.0% | 31 | 220 | 6.3 | 0.0 |
| Read of a segment | 0.0 | 0.0% | 22 | 67 | 4.9 | 61.1 |
| Other read | 7.5 | 1.4% | 30 | 119 | 6.5 | 0.2 |
| Other listing | 4.9 | 0.8% | 73 | 242 | 7.3 | 20.9 |
| Other write | 5.4 | 0.6% | 74 | 298 | 5.0 | 0.5 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 12 | 4.5 | 1.1 | 3.0 | 0.1 | 1.2 | 2.3 | 100 | 325 |
| The post, until it is stored | 45 |  |  |  | 5.1 | 39 |  | 110 | 169 |
| Until the combiner has it | 35 |  |  |  |  |  | 35 | 53 | 124 |
| Until its round begins | 55 |  |  |  |  |  | 55 | 84 | 93 |
| Building the round | 2.2 | 1.8 | 0.2 | 0.0 | 0.0 | 0.1 | 0.0 | 2.6 | 2.8 |
| The swap, until it takes effect | 37 |  |  |  | 2.5 | 34 |  | 37 | 29 |
| Until the writer's machine looks | 22 |  |  |  |  |  | 22 | 104 | 105 |
| That look | 43 |  |  |  | 6.2 | 37 |  | 82 | 81 |
| Confirming the round | 80 | 8.4 | 4.8 |  | 4.9 | 59 | 2.6 | 182 | 386 |
| **In all** | 332 | 4.4% | 1.8% | 0.9% | 5.7% | 51.6% | 35.5% | 754 | 1,314 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 14 | 5.1 | 1.7 | 3.4 | 0.2 | 1.3 | 2.5 | 82 | 337 |
| The post, until it is stored | 48 |  |  |  | 5.2 | 43 |  | 78 | 168 |
| Until the combiner has it | 35 |  |  |  |  |  | 35 | 58 | 131 |
| Until its round begins | 55 |  |  |  |  |  | 55 | 91 | 89 |
| Building the round | 2.2 | 1.9 | 0.2 | 0.0 | 0.0 | 0.1 | 0.0 | 2.2 | 2.1 |
| The swap, until it takes effect | 37 |  |  |  | 2.5 | 34 |  | 37 | 30 |
| Until the other machine polls | 91 |  |  |  |  |  | 91 | 165 | 118 |
| That poll | 56 |  |  |  | 6.5 | 50 |  | 105 | 90 |
| Waking, applying and reading | 10 | 0.9 | 1.6 | 0.0 | 0.0 | 0.5 | 7.2 | 49 | 84 |
| **In all** | 348 | 2.2% | 1.0% | 1.0% | 4.1% | 36.8% | 54.8% | 667 | 1,049 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 6.0% | 0.7% | 0.1% | 2.5% | 89.9% | 0.8% |
| A checkout, cloud | 0.9% | 1.9% | 0.0% | 0.2% | 0.7% | 96.3% |
| A checkout, office | 0.9% | 0.4% | 0.0% | 1.5% | 18.2% | 79.0% |
| A checkout, far | 1.1% | 0.9% | 0.0% | 1.9% | 72.9% | 23.2% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 50% |
| Building, ms | 1.9 |
| The swap, ms | 74 |
| Waiting for the spare, ms | 79 |
| Until the next is begun, ms | 7.9 |
| **In all**, ms | 163 |
| Proposals | 5 |
| `head`, kB | 74 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 9% | 52% | 18% |
| Saved: a request failed in its longest step | 9% | 9% | 0% |
| Saved: ended on the worst host | 7% | 41% | 100% |
| Shown: written at far | 9% | 19% | 17% |
| Shown: a request failed in its longest step | 6% | 5% | 4% |
| Shown: ended on the worst host | 5% | 16% | 24% |
| Shown: at far | 10% | 24% | 17% |

### `burst`: 1,400 writers among 2,000 checkouts make 5,000 commits

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `all_saved_s` | 6.38 | 4.234 | 1.51 |
| `visible_p99_s` | 1.411 | 0.857 | 1.65 |

| From the start, s: machines' last commits | 50% | 90% | Last |
|---|---|---|---|
| Called | 2.73 | 3.62 | 5.60 |
| Post stored | 2.81 | 3.75 | 5.90 |
| The combiner has it | 2.88 | 3.82 | 5.90 |
| Round swapped | 2.99 | 4.06 | 5.93 |
| Spare stored | 3.04 | 4.11 | 6.01 |
| Saved | 3.37 | 4.40 | 6.38 |
| Saved, cloud | 3.22 | 4.38 | 5.76 |
| Saved, office | 3.16 | 3.75 | 4.43 |
| Saved, far | 4.28 | 5.06 | 6.38 |
| All commits shown | 6.14 | 6.31 | 6.63 |

| From the call, ms: 5,000 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 69 | 182 | 648 | 1,942 |
| The combiner has it | 213 | 411 | 879 | 2,044 |
| Round swapped | 386 | 653 | 1,040 | 2,221 |
| Spare stored | 474 | 723 | 1,111 | 2,281 |
| Saved | 614 | 991 | 1,566 | 3,436 |
| Saved, from cloud | 567 | 890 | 1,439 | 2,249 |
| Saved, from office | 663 | 942 | 1,365 | 1,842 |
| Saved, from far | 952 | 1,313 | 2,130 | 3,436 |
| Shown on another checkout | 629 | 971 | 1,412 | 2,724 |
| Shown at cloud | 612 | 948 | 1,374 | 2,724 |
| Shown at office | 646 | 989 | 1,431 | 2,537 |
| Shown at far | 715 | 1,071 | 1,597 | 2,592 |
| Shown on half of the machines | 637 | 891 | 1,082 | 1,171 |
| Shown on 90% of the machines | 865 | 1,118 | 1,341 | 1,417 |
| Shown on the last of the machines | 1,408 | 2,031 | 2,341 | 2,400 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 576.1 | 0.0% | 36 | 175 | 14 | 8.3 |
| Read of head, far | 706.9 | 0.0% | 237 | 383 | 15 | 15.6 |
| Read of head, office | 1,453.5 | 0.0% | 75 | 155 | 11 | 14.7 |
| Post, cloud | 265.3 | 0.0% | 75 | 266 | 19 | 1.0 |
| Post, far | 81.3 | 0.0% | 275 | 407 | 16 | 0.5 |
| Post, office | 163.8 | 0.0% | 112 | 230 | 12 | 0.5 |
| Ring | 175.7 | 0.0% | 86 | 346 | 16 | 0.6 |
| Read of the bell | 57.7 | 0.0% | 38 | 398 | 14 | 0.3 |
| Listing of the inbox | 200.5 | 0.0% | 74 | 216 | 11 | 35.9 |
| Read of a post | 214.6 | 0.0% | 39 | 144 | 20 | 1.7 |
| Swap | 29.2 | 0.0% | 92 | 377 | 13 | 41.9 |
| Put of a spare or segment | 6.0 | 0.0% | 62 | 137 | 8.1 | 31.2 |
| Read of a spare | 290.7 | 0.0% | 40 | 433 | 18 | 0.1 |
| Read of the anchor | 164.9 | 0.0% | 37 | 266 | 14 | 0.0 |
| Read of a segment | 0.6 | 0.0% | 19 | 55 | 6.3 | 117.6 |
| Other read | 3.1 | 0.0% | 223 | 495 | 104 | 0.4 |
| Other listing | 0.2 | 0.0% | 199 | 199 | 55 | 165.4 |
| Other write | 9.9 | 0.0% | 81 | 273 | 8.0 | 29.3 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 32 | 5.4 | 5.9 | 4.9 | 1.6 | 4.0 | 10 | 264 | 764 |
| The post, until it is stored | 49 |  |  |  | 5.8 | 44 |  | 89 | 93 |
| Until the combiner has it | 140 |  |  |  |  |  | 140 | 196 | 164 |
| Until its round begins | 116 |  |  |  |  |  | 116 | 127 | 110 |
| Building the round | 19 | 18 | 0.2 | 0.0 | 0.2 | 0.2 |  | 23 | 14 |
| The swap, until it takes effect | 40 |  |  |  | 5.0 | 35 |  | 39 | 36 |
| Until the writer's machine looks | 49 |  |  |  |  |  | 49 | 87 | 129 |
| That look | 59 |  |  |  | 11 | 48 |  | 135 | 161 |
| Confirming the round | 106 | 5.4 | 7.9 |  | 5.7 | 43 | 44 | 274 | 460 |
| **In all** | 611 | 4.7% | 2.3% | 0.8% | 4.8% | 28.5% | 58.9% | 1,234 | 1,931 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 36 | 5.6 | 7.6 | 5.2 | 1.6 | 5.4 | 10 | 229 | 641 |
| The post, until it is stored | 52 |  |  |  | 6.1 | 46 |  | 65 | 98 |
| Until the combiner has it | 138 |  |  |  |  |  | 138 | 216 | 189 |
| Until its round begins | 113 |  |  |  |  |  | 113 | 155 | 134 |
| Building the round | 18 | 18 | 0.2 | 0.0 | 0.2 | 0.2 |  | 26 | 22 |
| The swap, until it takes effect | 40 |  |  |  | 5.0 | 35 |  | 39 | 39 |
| Until the other machine polls | 84 |  |  |  |  |  | 84 | 147 | 190 |
| That poll | 64 |  |  |  | 12 | 52 |  | 94 | 113 |
| Waking, applying and reading | 67 | 2.2 | 6.2 | 0.1 | 0.5 | 2.5 | 56 | 186 | 227 |
| **In all** | 613 | 4.2% | 2.3% | 0.9% | 4.2% | 23.0% | 65.5% | 1,158 | 1,652 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 54.4% | 2.3% | 0.2% | 1.6% | 41.5% | 0.0% |
| A checkout, cloud | 2.2% | 5.2% | 0.6% | 1.7% | 5.3% | 84.9% |
| A checkout, office | 2.4% | 3.5% | 0.5% | 5.7% | 36.8% | 51.2% |
| A checkout, far | 2.3% | 4.7% | 0.5% | 5.7% | 74.2% | 12.6% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 81% |
| Building, ms | 10 |
| The swap, ms | 84 |
| Waiting for the spare, ms | 78 |
| Until the next is begun, ms | 9.3 |
| **In all**, ms | 182 |
| Proposals | 170 |
| `head`, kB | 235 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 10% | 39% | 48% |
| Saved: a request failed in its longest step | 0% | 0% | 0% |
| Saved: ended on the worst host | 5% | 31% | 64% |
| Shown: written at far | 10% | 16% | 42% |
| Shown: a request failed in its longest step | 0% | 0% | 0% |
| Shown: ended on the worst host | 5% | 22% | 44% |
| Shown: at far | 10% | 16% | 18% |
| Writers: at far | 10% | 60% | 86% |
| Writers: calls, with refused ones | 3.7 | 4.0 | 4.1 |
| Writers: first call, ms | 490 | 548 | 483 |

### `burst`, all near: 1,400 writers among 2,000 checkouts make 5,000 commits

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `all_saved_s` | 5.069 | 2.355 | 2.15 |
| `visible_p99_s` | 1.37 | 0.504 | 2.72 |

| From the start, s: machines' last commits | 50% | 90% | Last |
|---|---|---|---|
| Called | 2.70 | 3.12 | 4.71 |
| Post stored | 2.74 | 3.24 | 4.79 |
| The combiner has it | 2.80 | 3.33 | 4.80 |
| Round swapped | 2.86 | 3.45 | 4.85 |
| Spare stored | 2.91 | 3.54 | 4.95 |
| Saved | 3.18 | 3.66 | 5.07 |
| Saved, cloud | 3.37 | 4.19 | 5.07 |
| Saved, office | 3.07 | 3.54 | 4.18 |
| Saved, far | 3.07 | 3.66 | 4.48 |
| All commits shown | 5.08 | 5.22 | 5.36 |

| From the call, ms: 5,000 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 61 | 167 | 516 | 971 |
| The combiner has it | 215 | 576 | 950 | 1,325 |
| Round swapped | 382 | 779 | 1,133 | 1,498 |
| Spare stored | 463 | 872 | 1,221 | 1,542 |
| Saved | 596 | 1,017 | 1,415 | 1,928 |
| Saved, from cloud | 588 | 972 | 1,349 | 1,922 |
| Saved, from office | 608 | 1,088 | 1,536 | 1,928 |
| Saved, from far | 612 | 1,101 | 1,563 | 1,738 |
| Shown on another checkout | 640 | 1,008 | 1,367 | 2,016 |
| Shown at cloud | 638 | 1,011 | 1,368 | 2,016 |
| Shown at office | 639 | 995 | 1,365 | 2,009 |
| Shown at far | 654 | 1,008 | 1,366 | 1,993 |
| Shown on half of the machines | 599 | 905 | 1,126 | 1,764 |
| Shown on 90% of the machines | 855 | 1,151 | 1,317 | 1,972 |
| Shown on the last of the machines | 1,129 | 1,435 | 1,601 | 2,117 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 632.1 | 0.0% | 44 | 131 | 20 | 10.0 |
| Read of head, far | 733.7 | 0.0% | 40 | 121 | 16 | 18.0 |
| Read of head, office | 1,466.0 | 0.0% | 40 | 118 | 15 | 17.9 |
| Post, cloud | 318.8 | 0.0% | 88 | 225 | 30 | 1.1 |
| Post, far | 103.6 | 0.0% | 78 | 171 | 19 | 0.5 |
| Post, office | 203.8 | 0.0% | 78 | 177 | 19 | 0.5 |
| Ring | 225.3 | 0.0% | 84 | 202 | 26 | 0.6 |
| Read of the bell | 68.7 | 0.0% | 46 | 130 | 25 | 0.3 |
| Listing of the inbox | 199.3 | 0.0% | 77 | 271 | 19 | 41.5 |
| Read of a post | 303.6 | 0.0% | 47 | 245 | 41 | 1.7 |
| Swap | 42.8 | 0.0% | 88 | 221 | 27 | 34.3 |
| Put of a spare or segment | 5.5 | 0.0% | 68 | 167 | 14 | 23.7 |
| Read of a spare | 328.1 | 0.0% | 43 | 181 | 21 | 0.1 |
| Read of the anchor | 192.4 | 0.0% | 45 | 181 | 24 | 0.0 |
| Other write | 4.1 | 0.0% | 96 | 136 | 14 | 85.4 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 28 | 5.1 | 5.7 | 3.8 | 1.8 | 1.5 | 10 | 233 | 462 |
| The post, until it is stored | 41 |  |  |  | 8.9 | 33 |  | 55 | 66 |
| Until the combiner has it | 168 |  |  |  |  |  | 168 | 436 | 440 |
| Until its round begins | 101 |  |  |  |  |  | 101 | 136 | 148 |
| Building the round | 16 | 15 | 0.3 | 0.0 | 0.0 | 0.2 |  | 28 | 18 |
| The swap, until it takes effect | 42 |  |  |  | 11 | 31 |  | 42 | 49 |
| Until the writer's machine looks | 76 |  |  |  |  |  | 76 | 57 | 72 |
| That look | 44 |  |  |  | 15 | 29 |  | 49 | 62 |
| Confirming the round | 92 | 5.4 | 7.6 |  | 6.8 | 18 | 54 | 160 | 269 |
| **In all** | 609 | 4.2% | 2.2% | 0.6% | 7.2% | 18.4% | 67.3% | 1,198 | 1,587 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 32 | 5.5 | 6.9 | 3.9 | 2.9 | 2.6 | 10 | 198 | 420 |
| The post, until it is stored | 42 |  |  |  | 9.0 | 33 |  | 55 | 63 |
| Until the combiner has it | 169 |  |  |  |  |  | 169 | 434 | 509 |
| Until its round begins | 102 |  |  |  |  |  | 102 | 130 | 132 |
| Building the round | 16 | 16 | 0.3 | 0.0 | 0.0 | 0.2 |  | 26 | 19 |
| The swap, until it takes effect | 41 |  |  |  | 11 | 31 |  | 43 | 48 |
| Until the other machine polls | 116 |  |  |  |  |  | 116 | 92 | 137 |
| That poll | 44 |  |  |  | 15 | 29 |  | 47 | 42 |
| Waking, applying and reading | 58 | 1.9 | 3.9 | 0.0 | 0.4 | 0.6 | 51 | 140 | 160 |
| **In all** | 620 | 3.7% | 1.8% | 0.6% | 6.2% | 15.4% | 72.3% | 1,164 | 1,531 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 58.0% | 2.7% | 0.3% | 2.8% | 36.2% | 0.0% |
| A checkout, cloud | 2.3% | 4.6% | 0.4% | 2.6% | 5.3% | 84.8% |
| A checkout, office | 2.6% | 2.8% | 0.4% | 8.7% | 18.2% | 67.3% |
| A checkout, far | 2.7% | 3.9% | 0.4% | 9.1% | 18.2% | 65.8% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 77% |
| Building, ms | 9.5 |
| The swap, ms | 78 |
| Waiting for the spare, ms | 74 |
| Until the next is begun, ms | 8.1 |
| **In all**, ms | 169 |
| Proposals | 226 |
| `head`, kB | 236 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 10% | 14% | 14% |
| Saved: a request failed in its longest step | 0% | 0% | 0% |
| Saved: ended on the worst host | 5% | 12% | 46% |
| Shown: written at far | 10% | 9% | 13% |
| Shown: a request failed in its longest step | 0% | 0% | 0% |
| Shown: ended on the worst host | 5% | 8% | 7% |
| Shown: at far | 10% | 10% | 10% |
| Writers: at far | 10% | 16% | 7% |
| Writers: calls, with refused ones | 3.7 | 4.3 | 4.9 |
| Writers: first call, ms | 490 | 574 | 631 |

### `sustained`: 1,400 writers among 2,000 checkouts for 20 s

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `commits_per_s` | 1,949.6 | 4,603.8 | 2.36 |

| From the call, ms: 40,318 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 60 | 140 | 1,208 | 4,085 |
| The combiner has it | 195 | 302 | 2,035 | 4,223 |
| Round swapped | 378 | 553 | 2,212 | 4,525 |
| Spare stored | 458 | 634 | 2,294 | 4,599 |
| Saved | 582 | 865 | 2,423 | 5,096 |
| Saved, from cloud | 544 | 738 | 2,360 | 3,537 |
| Saved, from office | 673 | 850 | 2,494 | 3,278 |
| Saved, from far | 999 | 1,303 | 3,033 | 5,096 |
| Shown on another checkout | 601 | 907 | 2,419 | 4,673 |
| Shown at cloud | 579 | 861 | 2,393 | 4,673 |
| Shown at office | 606 | 915 | 2,436 | 3,799 |
| Shown at far | 764 | 1,120 | 2,522 | 3,082 |
| Shown on half of the machines | 641 | 859 | 2,282 | 2,810 |
| Shown on 90% of the machines | 902 | 1,178 | 2,473 | 2,974 |
| Shown on the last of the machines | 1,329 | 1,695 | 3,040 | 3,341 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 652.8 | 0.1% | 41 | 991 | 72 | 48.3 |
| Read of head, far | 640.4 | 0.2% | 255 | 617 | 48 | 41.3 |
| Read of head, office | 1,888.0 | 0.1% | 78 | 293 | 19 | 28.1 |
| Post, cloud | 328.6 | 0.0% | 76 | 364 | 28 | 2.2 |
| Post, far | 122.1 | 0.0% | 289 | 440 | 31 | 0.5 |
| Post, office | 355.1 | 0.0% | 111 | 227 | 12 | 0.5 |
| Ring | 69.6 | 0.0% | 147 | 569 | 85 | 0.6 |
| Read of the bell | 67.4 | 0.0% | 137 | 551 | 125 | 0.3 |
| Listing of the inbox | 202.7 | 0.1% | 91 | 352 | 29 | 63.7 |
| Read of a post | 378.0 | 0.1% | 51 | 484 | 48 | 3.4 |
| Swap | 22.0 | 0.0% | 217 | 978 | 209 | 318.7 |
| Put of a spare or segment | 5.5 | 0.0% | 69 | 194 | 13 | 84.6 |
| Read of a spare | 508.2 | 0.6% | 43 | 297 | 16 | 0.1 |
| Read of the anchor | 278.4 | 0.4% | 43 | 352 | 21 | 0.0 |
| Read of a segment | 0.8 | 0.0% | 54 | 116 | 27 | 536.0 |
| Other read | 80.8 | 0.8% | 84 | 431 | 28 | 0.2 |
| Other listing | 0.1 | 0.0% | 188 | 427 | 24 | 220.1 |
| Other write | 136.1 | 0.0% | 72 | 327 | 11 | 4.7 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 22 | 3.4 | 4.1 | 4.0 | 0.2 | 0.3 | 10 | 341 | 1,169 |
| The post, until it is stored | 43 |  |  |  | 4.8 | 38 |  | 108 | 121 |
| Until the combiner has it | 133 |  |  |  |  |  | 133 | 371 | 913 |
| Until its round begins | 101 |  |  |  |  |  | 101 | 126 | 100 |
| Building the round | 37 | 36 | 1.2 | 0.2 | 0.0 | 0.0 |  | 38 | 41 |
| The swap, until it takes effect | 40 |  |  |  | 7.2 | 33 |  | 40 | 32 |
| Until the writer's machine looks | 50 |  |  |  |  |  | 50 | 90 | 79 |
| That look | 50 |  |  |  | 11 | 39 |  | 153 | 97 |
| Confirming the round | 94 | 4.4 | 5.7 |  | 4.4 | 29 | 50 | 193 | 131 |
| **In all** | 570 | 7.6% | 1.9% | 0.7% | 4.9% | 24.5% | 60.3% | 1,460 | 2,684 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 22 | 3.5 | 4.4 | 4.0 | 0.3 | 0.4 | 9.9 | 338 | 1,133 |
| The post, until it is stored | 47 |  |  |  | 5.2 | 42 |  | 67 | 113 |
| Until the combiner has it | 129 |  |  |  |  |  | 129 | 383 | 942 |
| Until its round begins | 101 |  |  |  |  |  | 101 | 135 | 102 |
| Building the round | 37 | 36 | 1.2 | 0.2 | 0.0 | 0.0 |  | 39 | 40 |
| The swap, until it takes effect | 41 |  |  |  | 7.3 | 33 |  | 39 | 34 |
| Until the other machine polls | 98 |  |  |  |  |  | 98 | 169 | 104 |
| That poll | 65 |  |  |  | 14 | 51 |  | 120 | 76 |
| Waking, applying and reading | 45 | 1.8 | 3.5 | 0.1 | 0.3 | 0.9 | 39 | 144 | 103 |
| **In all** | 586 | 7.0% | 1.6% | 0.7% | 4.6% | 21.8% | 64.3% | 1,434 | 2,646 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 58.7% | 2.3% | 7.5% | 5.1% | 26.3% | 0.0% |
| A checkout, cloud | 2.3% | 4.5% | 0.6% | 4.5% | 4.3% | 83.8% |
| A checkout, office | 2.5% | 2.6% | 0.4% | 10.0% | 41.1% | 43.4% |
| A checkout, far | 2.3% | 3.3% | 0.3% | 12.5% | 73.5% | 8.0% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 89% |
| Building, ms | 34 |
| The swap, ms | 86 |
| Waiting for the spare, ms | 74 |
| Until the next is begun, ms | 18 |
| **In all**, ms | 213 |
| Proposals | 471 |
| `head`, kB | 463 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 6% | 46% | 25% |
| Saved: a request failed in its longest step | 1% | 2% | 3% |
| Saved: ended on the worst host | 4% | 19% | 12% |
| Shown: written at far | 6% | 10% | 20% |
| Shown: a request failed in its longest step | 1% | 2% | 3% |
| Shown: ended on the worst host | 5% | 13% | 7% |
| Shown: at far | 10% | 25% | 14% |

### `sustained`, all near: 1,400 writers among 2,000 checkouts for 20 s

| Figure | Measured | Limit (modelled) | Times the limit |
|---|---|---|---|
| `commits_per_s` | 2,175 | 5,853.3 | 2.69 |

| From the call, ms: 44,827 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 54 | 98 | 256 | 1,388 |
| The combiner has it | 187 | 273 | 510 | 1,479 |
| Round swapped | 369 | 517 | 719 | 1,622 |
| Spare stored | 451 | 604 | 805 | 1,691 |
| Saved | 577 | 750 | 1,030 | 1,849 |
| Saved, from cloud | 554 | 740 | 1,027 | 1,849 |
| Saved, from office | 630 | 762 | 1,020 | 1,618 |
| Saved, from far | 629 | 774 | 1,057 | 1,774 |
| Shown on another checkout | 571 | 828 | 1,075 | 1,930 |
| Shown at cloud | 576 | 829 | 1,085 | 1,849 |
| Shown at office | 561 | 824 | 1,054 | 1,930 |
| Shown at far | 559 | 834 | 1,059 | 1,650 |
| Shown on half of the machines | 557 | 668 | 874 | 915 |
| Shown on 90% of the machines | 813 | 921 | 1,063 | 1,138 |
| Shown on the last of the machines | 1,138 | 1,411 | 1,792 | 1,885 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 619.2 | 0.0% | 38 | 129 | 15 | 19.9 |
| Read of head, far | 978.6 | 0.0% | 38 | 121 | 13 | 28.4 |
| Read of head, office | 2,004.5 | 0.0% | 38 | 114 | 13 | 27.8 |
| Post, cloud | 263.4 | 0.0% | 76 | 205 | 18 | 3.1 |
| Post, far | 205.7 | 0.0% | 74 | 187 | 14 | 0.5 |
| Post, office | 417.3 | 0.0% | 74 | 184 | 14 | 0.5 |
| Ring | 49.4 | 0.0% | 86 | 215 | 29 | 0.6 |
| Read of the bell | 14.9 | 0.0% | 43 | 173 | 24 | 0.4 |
| Listing of the inbox | 228.8 | 0.0% | 85 | 257 | 20 | 53.2 |
| Read of a post | 349.3 | 0.0% | 41 | 198 | 22 | 4.3 |
| Swap | 13.0 | 0.0% | 79 | 182 | 18 | 159.1 |
| Put of a spare or segment | 6.1 | 0.0% | 75 | 146 | 16 | 82.0 |
| Read of a spare | 670.9 | 0.0% | 39 | 138 | 16 | 0.1 |
| Read of the anchor | 349.5 | 0.0% | 39 | 131 | 14 | 0.0 |
| Read of a segment | 0.7 | 0.0% | 54 | 127 | 30 | 312.6 |
| Other read | 1.8 | 0.0% | 42 | 266 | 40 | 0.3 |
| Other listing | 0.4 | 0.0% | 145 | 196 | 28 | 170.9 |
| Other write | 18.7 | 0.0% | 73 | 214 | 16 | 28.6 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 20 | 3.1 | 3.3 | 3.7 | 0.3 | 0.3 | 9.1 | 80 | 233 |
| The post, until it is stored | 38 |  |  |  | 5.8 | 33 |  | 48 | 58 |
| Until the combiner has it | 128 |  |  |  |  |  | 128 | 180 | 209 |
| Until its round begins | 102 |  |  |  |  |  | 102 | 161 | 141 |
| Building the round | 33 | 31 | 0.9 | 0.6 |  | 0.0 |  | 33 | 32 |
| The swap, until it takes effect | 42 |  |  |  | 9.3 | 32 |  | 46 | 39 |
| Until the writer's machine looks | 52 |  |  |  |  |  | 52 | 83 | 104 |
| That look | 41 |  |  |  | 12 | 29 |  | 54 | 74 |
| Confirming the round | 102 | 4.8 | 5.0 | 0.0 | 6.8 | 21 | 64 | 184 | 307 |
| **In all** | 558 | 7.0% | 1.7% | 0.8% | 6.1% | 20.7% | 63.6% | 869 | 1,197 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 22 | 3.4 | 4.5 | 4.1 | 0.4 | 0.4 | 9.4 | 58 | 166 |
| The post, until it is stored | 39 |  |  |  | 6.0 | 33 |  | 44 | 51 |
| Until the combiner has it | 129 |  |  |  |  |  | 129 | 176 | 211 |
| Until its round begins | 103 |  |  |  |  |  | 103 | 152 | 160 |
| Building the round | 33 | 31 | 0.9 | 0.6 |  | 0.0 |  | 34 | 34 |
| The swap, until it takes effect | 42 |  |  |  | 9.3 | 33 |  | 44 | 43 |
| Until the other machine polls | 106 |  |  |  |  |  | 106 | 165 | 148 |
| That poll | 42 |  |  |  | 14 | 29 |  | 49 | 57 |
| Waking, applying and reading | 39 | 1.7 | 3.3 | 0.0 | 0.2 | 0.3 | 34 | 220 | 340 |
| **In all** | 555 | 6.5% | 1.6% | 0.9% | 5.3% | 17.1% | 68.7% | 942 | 1,208 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 57.5% | 3.0% | 5.3% | 2.3% | 31.8% | 0.0% |
| A checkout, cloud | 2.1% | 4.4% | 0.7% | 1.3% | 3.6% | 88.0% |
| A checkout, office | 2.8% | 2.7% | 0.6% | 8.4% | 22.8% | 62.8% |
| A checkout, far | 3.2% | 3.5% | 0.6% | 8.4% | 22.7% | 61.6% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 96% |
| Building, ms | 31 |
| The swap, ms | 83 |
| Waiting for the spare, ms | 80 |
| Until the next is begun, ms | 18 |
| **In all**, ms | 213 |
| Proposals | 503 |
| `head`, kB | 439 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 9% | 12% | 12% |
| Saved: a request failed in its longest step | 0% | 0% | 0% |
| Saved: ended on the worst host | 4% | 25% | 61% |
| Shown: written at far | 9% | 7% | 6% |
| Shown: a request failed in its longest step | 0% | 0% | 0% |
| Shown: ended on the worst host | 5% | 15% | 30% |
| Shown: at far | 10% | 10% | 8% |

### `large-fleet`: 10,000 checkouts, for 120 s

| From the call, ms: 11,167 commits | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Post stored | 70 | 234 | 1,772 | 11,922 |
| The combiner has it | 198 | 742 | 3,828 | 12,164 |
| Round swapped | 425 | 1,287 | 5,302 | 12,376 |
| Spare stored | 524 | 1,438 | 5,400 | 12,553 |
| Saved | 1,103 | 5,187 | 8,956 | 21,545 |
| Saved, from cloud | 920 | 2,971 | 9,445 | 21,545 |
| Saved, from office | 1,033 | 5,969 | 9,387 | 13,932 |
| Saved, from far | 1,168 | 6,616 | 9,032 | 13,316 |
| Saved, from throwaway | 814 | 1,600 | 2,874 | 8,034 |
| Shown on another checkout | 1,504 | 3,997 | 8,991 | 29,728 |
| Shown at cloud | 1,235 | 2,666 | 9,063 | 17,317 |
| Shown at office | 1,706 | 4,484 | 8,951 | 29,728 |
| Shown at far | 1,579 | 4,411 | 9,017 | 28,506 |
| Shown on half of the machines | 1,532 | 3,727 | 6,035 | 7,470 |
| Shown on 90% of the machines | 2,329 | 6,636 | 7,624 | 9,510 |
| Shown on the last of the machines | 11,713 | 23,429 | 24,237 | 36,527 |

| Request | A second | Failed | Typical, ms | Slowest 1% | Sending, mean | kB |
|---|---|---|---|---|---|---|
| Read of head, cloud | 206.1 | 34.7% | 40 | 898 | 51 | 92.2 |
| Read of head, far | 1,114.5 | 27.3% | 232 | 541 | 23 | 6.1 |
| Read of head, office | 1,948.2 | 30.0% | 72 | 433 | 22 | 8.0 |
| Read of head, throwaway | 2,196.8 | 31.8% | 38 | 717 | 37 | 38.1 |
| Post, cloud | 39.5 | 21.6% | 90 | 1,057 | 96 | 0.8 |
| Post, far | 16.9 | 0.3% | 277 | 717 | 46 | 0.7 |
| Post, office | 33.7 | 0.2% | 115 | 640 | 30 | 0.7 |
| Post, throwaway | 153.8 | 23.0% | 84 | 1,018 | 79 | 0.4 |
| Ring | 63.0 | 49.1% | 124 | 1,054 | 150 | 0.5 |
| Read of the bell | 10.0 | 26.3% | 33 | 168 | 14 | 0.1 |
| Listing of the inbox | 106.0 | 29.6% | 75 | 658 | 31 | 21.6 |
| Read of a post | 195.0 | 52.5% | 40 | 611 | 38 | 0.5 |
| Swap | 6.8 | 0.8% | 113 | 342 | 58 | 2,198.6 |
| Put of a spare or segment | 5.4 | 0.1% | 66 | 196 | 9.0 | 30.1 |
| Read of a spare | 19.6 | 47.0% | 39 | 450 | 29 | 0.1 |
| Read of the anchor | 33.9 | 47.2% | 37 | 366 | 22 | 0.1 |
| Read of a segment | 37.3 | 36.2% | 52 | 778 | 46 | 93.9 |
| Other read | 1,767.6 | 24.6% | 42 | 583 | 31 | 14.4 |
| Other listing | 29.9 | 24.6% | 111 | 923 | 49 | 64.4 |
| Other write | 191.8 | 20.2% | 78 | 574 | 31 | 1.2 |

| Mean ms until saved | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 53 | 4.8 | 11 | 5.5 | 6.0 | 15 | 9.8 | 331 | 1,059 |
| The post, until it is stored | 68 |  |  |  | 9.3 | 58 |  | 110 | 113 |
| Until the combiner has it | 147 |  |  |  |  |  | 147 | 966 | 2,434 |
| Until its round begins | 155 |  |  |  |  |  | 155 | 389 | 748 |
| Building the round | 36 | 26 | 10 | 0.0 | 0.1 | 0.1 |  | 234 | 420 |
| The swap, until it takes effect | 64 |  |  |  | 31 | 33 |  | 104 | 92 |
| Until the writer's machine looks | 386 |  |  |  |  |  | 386 | 783 | 1,011 |
| That look | 66 |  |  |  | 16 | 49 |  | 236 | 142 |
| Confirming the round | 423 | 13 | 43 | 0.1 | 46 | 105 | 216 | 3,926 | 4,607 |
| **In all** | 1,397 | 3.1% | 4.6% | 0.4% | 7.8% | 18.7% | 65.4% | 7,079 | 10,626 |

| Mean ms until shown | Quickest 90% | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting | Slowest 10% | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| Until the post is sent | 46 | 4.6 | 9.9 | 5.6 | 5.7 | 13 | 7.0 | 370 | 855 |
| The post, until it is stored | 70 |  |  |  | 10 | 59 |  | 91 | 99 |
| Until the combiner has it | 151 |  |  |  |  |  | 151 | 935 | 2,028 |
| Until its round begins | 153 |  |  |  |  |  | 153 | 418 | 733 |
| Building the round | 36 | 26 | 9.8 | 0.0 | 0.1 | 0.1 |  | 231 | 434 |
| The swap, until it takes effect | 66 |  |  |  | 33 | 33 |  | 88 | 75 |
| Until the other machine polls | 733 |  |  |  |  |  | 733 | 1,842 | 1,588 |
| That poll | 113 |  |  |  | 24 | 89 |  | 276 | 168 |
| Waking, applying and reading | 153 | 4.4 | 19 | 0.0 | 13 | 37 | 80 | 1,881 | 4,624 |
| **In all** | 1,520 | 2.3% | 2.5% | 0.4% | 5.6% | 15.2% | 73.9% | 6,132 | 10,604 |

| Processes, until 90% of commits were saved | Computing | Waiting for a core | On disk | Sending | Waiting for the bucket | Other waiting |
|---|---|---|---|---|---|---|
| The combiner | 25.6% | 12.2% | 0.2% | 1.8% | 60.3% | 0.0% |
| A checkout, cloud | 1.4% | 5.6% | 0.0% | 0.6% | 0.6% | 91.9% |
| A checkout, office | 0.5% | 1.1% | 0.0% | 2.2% | 6.5% | 89.6% |
| A checkout, far | 0.4% | 1.1% | 0.0% | 2.5% | 23.5% | 72.5% |
| A checkout, throwaway | 1.1% | 4.2% | 0.0% | 1.5% | 1.4% | 91.9% |

| Rounds made back to back | Mean |
|---|---|
| Their share of all rounds | 88% |
| Building, ms | 17 |
| The swap, ms | 111 |
| Waiting for the spare, ms | 72 |
| Until the next is begun, ms | 9.3 |
| **In all**, ms | 209 |
| Proposals | 29 |
| `head`, kB | 2,022 |

| Who was last | All | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Saved: written at far | 20% | 35% | 22% |
| Saved: a request failed in its longest step | 37% | 93% | 99% |
| Saved: ended on the worst host | 3% | 4% | 1% |
| Shown: written at far | 20% | 26% | 27% |
| Shown: a request failed in its longest step | 32% | 75% | 97% |
| Shown: ended on the worst host | 4% | 5% | 5% |
| Shown: at far | 22% | 26% | 23% |
