# Where the time goes

## The questions

Runs on one host of 32 cores left two questions that only more machines can answer.

1. A crowd fills 32 cores, and release 0.4.0 had never run on many hosts, so it could not be ranked against this one. Run in turn on the same hosts, which is quicker?
   **This one makes 1.9 times the commits, and saves a burst in 0.6 of the time. An ordinary day is no quicker, and cost 12% more.**
2. The whole large fleet had run only with 500,000 records, no mirror and no failure. One host holds about 2% of it, and that model's tails are too kind.
   What do 10,000 real checkouts do on tens of millions of records, when a third of the cloud's machines and the combiner's are lost in the peak? And with a mirror?
   **Every answer is right, and one bucket is overloaded all the time.** The p99 is 17 s. The run with a mirror failed, so that part is open.
3. Was that the store's size, the reused store and full hosts, or a slower product? And does the mirror fail on a new store too? At 2% on one host neither shows.
   So the same plan runs on a new store of 500,000 records each time, and on 42 hosts.
   **Neither failure came back.** [In calm the p99 is 2.4 s, and 1.6 with a mirror.](#on-a-new-small-store) But 600 starts slow the others more than they did.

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

`tools/large_fleet.sh` ran once on one bucket, at 32a94c38 with the fix of [vast-01](bugs/vast-01-a-held-view-of-a-body.md). Its 11,885 processes ran on thirty hosts of 8 cores, with six fronts before the store. With the two tries that failed, that took 181 core-hours.
**The store had 60 million records, or 4.5 GB,** which is about as many as one host's disk could seed. The target is 400 million. The teams had a channel.
Half way through the peak, 2,480 checkouts on 697 machines were killed, the combiner among them.

**Every answer was right:** 17,564 writes, 734,618 reads and 3,954 final digests. Each of 3,166 jobs saved one result, and the 559 that started again had lost their runners. Seven writes of living checkouts got no verdict.
**Every target of speed and cost was missed, and by far more than with a small store.** *Earlier* is bf21f837 with 500,000 records and no loss, on other hosts.

| Times are p50 and p99, in seconds | One bucket | Earlier | Target |
|---|---|---|---|
| Visible, outside the peak | 2.4; **17** | 1.3; 3.0 | 2 |
| p99 at lasting runners; office; far; throw-away runners | 17; 17; 17; 17 | | |
| Visible, before the 600 starts | 2.2; 18 | 1.2; 2.1 | |
| Visible, the peak's commits | 4.6; **33** | 3.0; 10.6 | 4 |
| p99 at the same four | 33; 34; 33; 34 | 8.8; 10.1; 9.7; 10.9 | |
| Visible within 3 s again, after the peak | **Never** | | |
| Saved, outside the peak | 1.9; 20 | 0.97; 3.1 | |
| Saved before the starts, p99 from the same four | 4.6; 12; 21; 4.0 | | |
| Saved, in the peak | 4.6; 31 | 3.6; 9.1 | |
| Saved, while 5,600 runners begin to work at once | 8.8; 29 | 5.5; 13 | |
| The log stood still, at the loss | 1.7 | | |
| From the loss until a job starts again, with a TTL of 30 | 39; 48 | | |
| A cold start | **12**; 40 | 1.8; 18 | 1 |
| 600 together | 23; **50** | 11; 22 | 5 |
| The bucket's reads a second, and the share refused | 8,705; 38% | 5,910; 11% | |
| An office laptop and a far one, kB a second | 24; 27 | 9.5; 7.7 | 4 |
| A month's bill, modelled, $ | **28,700** | 18,300 | 10,700 |
| Of that, transfer | 17,500 | | |

### What binds it, in order

The evidence is from seconds 35 to 80, which should have been calm.

| | What | The evidence | What we would change |
|---|---|---|---|
| 1 | Reads by key, [vast-03](bugs/vast-03-reads-by-key-fill-the-bucket.md) | Each throw-away runner reads a key every 4 s. In a large store most need an index page and a block, of 3 to 5 kB each. They ask for 3,500 ranges a second beside 3,900 polls, so **29% of requests are refused with no storm at all.** | Let the pace leave room for these reads. A mirror takes the polls away. |
| 2 | A laptop's first write, [vast-02](bugs/vast-02-a-first-write-widens-a-laptop.md) | 41% of first writes, and 2% of later ones, begin by catching up with the whole log: up to 8 MB of segments. So 18% of laptops' writes are posted over 3 s late. **That is the whole tail:** the p99 until a commit first shows is 2.1 to 3.0 s from runners, 12 from the office and 19 from far. Segments are over half of laptops' bytes. | Find what widens it. It may need a checkout that the first try had left. |
| 3 | Starts | Each of the 600 sends 65 requests, of which 29 are refused. It has one in flight for at most 5 of its 23 s. | The first row. |
| 4 | The test's hosts | They used 6.3 of 8 cores at the mean, and up to 7.9, against 3 to 4 before. A process waited 6 s for a core in all, and the busiest 33 s. Some of the killed died 3 s late. | More hosts. These figures are partly the test's. |
| 5 | Blind laptops | 83 checkouts showed nothing for over 15 s. The worst, a far laptop, did so for 82 s, and was waiting between polls when it noted its tasks. | Trace its polls. |

The loss itself cost little. A deputy made a round 1.7 s after the last, and the median commit showed within 3 s again 8 s after the peak.

### With a mirror

The same plan then ran with a mirror, whose latency is assumed, on the same store and hosts. **It failed, and gave no figures:** see [vast-04](bugs/vast-04-a-large-fleet-with-a-mirror-fails-writes.md).

| By the hosts' logs | One bucket | With a mirror |
|---|---|---|
| Warnings that a write's outcome is unknown | 2 | 10,442 |
| Warnings that nothing was written | 0 | 14,024 |
| Cores in use, of 8, before the peak | 6.3 to 6.8 | 7.7 |
| Setting up, minutes | 4 | 7.5 |

The failures began 30 s after the runners did, long before the peak, and never ended. The benchmark's own last write then met an unknown outcome, which it did not expect, and the traces were lost. It now tries again.
A try at this size needs a new store, more hosts, and a harness that saves its traces whatever fails.

### On a new, small store

The same plan then ran at 4c313343 with `--records 500000 --seed 7105` and no probes, on 42 hosts and a new store for each run. Each ran once. *Earlier* had no loss, and thirty hosts.

| Times are p50 and p99, in seconds | One bucket | With a mirror | Earlier, one bucket |
|---|---|---|---|
| Visible, before the 600 starts | 1.3; **2.4** | 0.70; **1.6** | 1.2; 2.1 |
| p99 at lasting runners; office; far; throw-away runners | 2.1; 2.5; 2.4; 2.3 | 1.7; 1.5; 1.7; 1.7 | |
| Visible before the peak, with those starts | 1.4; **4.1** | 0.83; **6.6** | 1.3; 2.7 |
| Visible, outside the peak | 1.4; 4.2 | 0.84; 6.4 | 1.3; 3.0 |
| Visible, the peak's commits | 4.2; 7.9 | 4.7; 10.0 | 3.0; 10.6 |
| Visible within 3 s again, after the peak | 11 | 8 | |
| Saved, in calm | 0.91; 1.9 | 0.85; 1.8 | 0.95; 1.7 |
| Saved, outside the peak | 1.0; 3.5 | 0.96; 7.2 | 0.97; 3.1 |
| Saved, in the peak | 5.4; 10.0 | 5.5; 10.5 | 3.6; 9.1 |
| Saved, while 5,600 runners begin at once | 1.2; 10 | 7.9; 19 | 5.5; 13 |
| A cold start | 2.3; 14 | 2.7; 18 | 1.8; 18 |
| 600 together | 7.7; 23 | 3.9; 14 | 11; 22 |
| From the loss until a job starts again | 35; 44 | 31; 40 | |
| The longest that a checkout showed nothing | 20 | 17 | 77 |
| The bucket's reads a second, and the share refused | 5,914; 11% | 2,812; 12% | 5,910; 11% |
| An office laptop and a far one, kB a second | 8.6; 6.8 | 13; 11 | 9.5; 7.7 |
| A month's bill, modelled, $ | 17,900 | 18,900 | 18,300 |
| The busiest host's cores, of 8: usually; in the peak | 5.0; 7.9 | 7.4; 8.1 | |

**Every answer was right in both:** 34,925 writes, 1,174,557 reads and 7,887 final digests. Each of 6,342 jobs saved one result. Each run killed about 2,470 checkouts, the combiner among them. The two took 110 core-hours.

- So today's product is not slower by the factor above. The store's size, its reuse and the hosts changed together, and these runs do not tell them apart. The traces blame the size for vast-03.
- With a mirror the hosts logged three failed writes, against 24,000 on the reused, large store.
- **The 600 starts are quicker at the median, and cost the others more:** their p99 went from 2.7 s to 4.1. The model had shown that trade for [shorter pauses](six-hundred-starts.md), as 2.5 to 2.9. The slowest starts gained nothing.
- **The model's saved p50 of 0.44 s did not carry over.** It is 0.91, much as before.
- A mirror helps in calm, and not in a storm or a peak. Its hosts were nearly full, so its tails are partly the test's. These runs had no probes, so the causes of their misses were not measured.

### What was wrong, and what is doubtful

- *Wrong guess:* that a store's size hardly matters to a fleet. Every model was tuned on a store so small that a runner's reads came from its cache.
- *Mistake:* a first try ran to its end, and then lost all its traces to one runner's exception, vast-01. That wasted 49 core-hours. A throw-away runner's exception now fails the report instead.
- So the store and the lasting checkouts were not new. They held that try's jobs, and perhaps places in line of runners that it had killed.
- The product, the store's size and the hosts all differ from the earlier run's. The runs on a new, small store rule out only a product that is slower at any size.
- Each laptop writes about once in 90 s here, so a run of three minutes has far more first writes than a real day.
- Setting up takes four minutes, most of it for 5,600 runners' first commits.

*Earlier,* at 0b1752d6 and with no channel, the p99 was 9.0 s outside the peak and 39 in it. The log made one round a second for up to 25 s while runners started, and the bill was $30,100.
The run at bf21f837 found [scale-01](bugs/scale-01-a-hundred-answers-a-round.md), and led to the work on [peaks](a-large-fleets-peak.md) and [starts](six-hundred-starts.md). One without fronts was lost, since the store's machine dropped connections.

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
