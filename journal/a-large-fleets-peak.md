# A large fleet's peak

## The problem

In [the whole fleet](where-the-time-goes.md#what-binds-it-in-order), a peak's commits showed after 10.6 s at p99, and the bucket refused 62% of 14,500 reads a second. Channels had doubled the usual wait for a save, `head` was 2.1 MB,
and the bucket was overloaded again long after the peak. Nobody had tried losing the combiner in a peak.

*Virtual* figures are of 1% of the fleet, where one unlucky laptop counts a hundred times, so a peak's p99 varies by a second between like runs. We tagged each read of `head` with its caller and its cause.
The *queue* is a model of 5,000 machines and a token bucket, with no product code. [Real processes](#real-processes) ran only as scale models.

## Together

`python -m bucketlog_lab.virtual_peaks 0.01 SEED [lose]`, with seeds 1 to 3. A p99 is the worst site's, in seconds. In these runs, machines with one checkout also checked their own rounds, which was then taken back.

| | Before | After |
|---|---|---|
| Visible p99, the peak's commits | 4.1, 3.9, 3.9 | 4.0, 3.4, 3.7 |
| Reads refused in the peak, % | 38, 13, 16 | **52**, 1, **40** |
| In the next 4 s: p99; refused | 4.0, 3.5, 3.7; 13, 5, 13 | 3.8, 2.7, 3.6; **29, 25, 22** |
| 40 to 90 s after: p99; refused | 3.2, 2.0, 2.0; 11, 0, 0 | 2.0, 2.0, 2.0; 0, 0, 0 |
| `head` then, MB; rounds a second | 2.5; 6.0 | 1.5; 6.6 |
| **The combiner and a third of the throw-away machines die:** the peak's p99 | 4.9, 4.3, 4.3 | 4.0, 3.1, 3.6 |
| In the next 4 s | 3.7, 3.3, 3.4 | 3.4, 2.4, 3.2 |
| From then on | 2.0 | 2.0 to 2.1 |

So commits show within 3 s again about 4 s after a peak, whether or not the combiner dies. **The peak gains little, and pays for it in refusals.** The model never showed the whole fleet's 10.6 s, of which
[scale-01](bugs/scale-01-a-hundred-answers-a-round.md) and a combiner short of cores were part.

When 5,600 runners begin at once (`virtual_storms 0.02`, seeds 0 and 1), others' p99 went from 6.2 and 8.3 s to 4.6 and 4.3. With 600 cold starts it went from 3.1 and 3.3 to 3.4 and 2.4.

## Real processes

Each is one run of `bench large-fleet --large-records --seed 7103`, of 39 to 120 s, on a host that others shared and that the peak nearly filled. **They differ in share and length, so they confirm no gain in a peak.** A pair of like runs was abandoned, since the host's load was over 300.
Every answer was right. Ten stand-ins make most commits, and do not ask for answers.

| Seconds, p50; p99 | Before, 1% | After, 1% | 2% | 1%, machines lost | 2%, machines lost |
|---|---|---|---|---|---|
| Visible p99, outside the peak | 2.37 | 2.13 | 2.08 | 2.15 | 2.10, and 2.00 in calm |
| Visible, the peak's commits | 3.8; 8.6 | 1.8; 6.6 | 1.7; 6.0 | 3.0; **10.8** | 5.1; 8.0 |
| Saved, in the peak | 5.0; 7.8 | 2.5; 5.5 | 1.8; 4.2 | 3.0; 6.0 | 4.8; 6.2 |
| Within 3 s again, after the peak | | 4 | 2 | **Not in the 11 s that were left** | 4 |

In the last, a write was saved after 0.44 s at the median in calm, and the modelled bill was $14,400. Its combiner was not among the lost, and we did not trace why the peak's commits waited 4.7 s for their round.
In the one before, the combiner was lost. Its deputy had only just been named and had not heard, so another writer took over after 1.8 s. In both, a far laptop showed nothing for 10 to 15 s, which we did not trace either.

## A second look

A tester, a model, traced every request of four more runs with `--lose-machines`. Each lost its combiner, and every answer was right. **The host was overloaded,** and only the last run had the fixes below, so they confirm no gain.

| Share | Load | Saved in the peak: p50; p99 | Visible p99 in the peak | Within 3 s again after | Longest blind spell |
|---|---|---|---|---|---|
| 1% | 90 | 3.7; 6.9 | 8.0 | 7 s | 8.7 |
| 1% | 100 | 8.7; 11.2 | 14.2 | 10 s | 15.3 |
| 2% | 60 to 100 | 3.6; 6.9 | 7.4 | 3 s | 12.0 |
| 1% | 20 to 60 | 3.2; 6.3 | 6.6 | 4 s | 6.0 |

- **The run that did not recover** had its usual rounds again 3 s after the loss. One far laptop was blind until the run ended, and at 1% a laptop is over 1% of the samples, so it alone set the p99. That run's requests were not recorded.
- **The laptops that were blind** in these runs were following the whole log, or had just begun to. The longest spell was [heir-01](bugs/heir-01-a-refusal-forgets-a-stale-offset.md). Those of 8.7 and 12 s came before the peak, when far laptops were not yet narrow and filled their link.
  The model exaggerates them, since it narrows the link and not the objects: at 1%, a megabyte takes the far link 2.7 s.
- **The wait of 4.7 s for a round** did not recur with a living combiner, and stays unexplained. That report's "not among them" means only that nobody had the role at that moment, so it may have been [changing hands](bugs/heir-03-slow-succession-in-a-peak.md).
- *A flaw of the model, found by reading it:* a sampled checkout that takes the role counts for a hundred until the next weighing, up to 2 s later. That happened in the worst run.

Seventy real writers at a large fleet's pace were also tried, with full and narrow followers. None of 46,918 saved writes was missing, and none of 1,800 views was wrong.

| What happened | Result |
|---|---|
| The combiner and deputy were killed or paused together in a peak, four times, with half of all reads refused. | The log stood still for 1.5 to 2.5 s. |
| Sections shrank from 2.5 to 0.3 MB, with up to 1.3 MB of zeros. | No follower was blind for over 1.6 s. They also shrank rightly past a killed combiner and paused followers. |
| Every request was refused, or failed, for 45 s. | The deputy [sent too much](bugs/heir-02-a-deputy-insists-for-ever.md). |

A runner that was about to exit, and alone could end a dead holder's lease, stayed and did so in nine cases of nine.

## Hearing a verdict

These are virtual, in calm, with seed 0. The second figure of each pair is with uploads at 14 MB/s, which slows a round as the whole fleet's tunnels did.

| | Saved p50 before, s | After | Requests for a write |
|---|---|---|---|
| Office | 1.31, 1.32 | 0.58, 0.58 | Posts fell from 2.0 to 1.1, and stored answers by half |
| Far | 0.92, 0.92 | 0.74, 0.74 | The same, and up to 0.3 more asks |
| A runner | 0.40, 0.53 | 0.33, 0.41 | About one more read |

- **A laptop** [posted every write twice](bugs/crest-01-laptops-post-twice.md). It now asks after 0.5 s, and each ask is half as late again as the last. By arithmetic, the posts and answers that this spares cost about $800 a month.
  A steady gap of 0.2 s would be quicker in calm. But a peak's writers last saw a calm log, so 1,400 of them would ask five times a second.
- A waiting laptop looked at its section every second, only to learn that the log goes on. Its own polls now do for that.
- **A runner** waited for the next round to prove its own. It now reads the spare and the anchor, once for its machine, unless there is a crowd or reads are being refused. A machine with one checkout still waits.
- *No gain:* waiting twice as long before a runner posts again. It sent 1.04 posts for a write, and then 1.00.

## Polls in a peak

A crowd of 150 doubled the gap between polls, which alone makes a p99 of 3.7 s. The gap now grows with the crowd, and doubles at 1,000.

*Wrong guess:* that runners which triple their polls had a fault. With 62% refused, a poll takes 2.6 tries. A refusal uses none of a token bucket, so pausing longer serves nobody sooner on average. It only changes who waits, and how often the combiner is refused.

Cells are the queue's visible p99 for a peak's commits, and its reads a second, as means of three seeds. The first column has one.

| | Room to spare | A slow combiner, and little saved up | Overloaded even in calm |
|---|---|---|---|
| As it was | 3.75; 7,400 | 4.95; 12,000 | 5.5; 16,700 |
| The asks, and a gap that doubles at 1,000 | 3.11; 7,600 | 5.1; 12,900 | 5.3; 16,900 |
| The same at 1,500 | 2.77; 7,800 | 5.2; 13,000 | 5.3; 16,900 |
| **At 1,000, with slower retries once `head` tells of a crowd or of refusals** | 3.11; 7,600 | 5.1; 12,900 | 4.9; 15,500 |
| At 1,500, with slower retries after any refusal | 2.77; 7,800 | 5.0; 10,800 | 4.8; 14,100 |

A slower retry comes after 0.4 s, and then sooner, so that those who have waited for longer go first. The last row is the best in a peak, but it costs a machine that was merely unlucky a second, where three tries now take 0.4 s.
**So the first poll into a peak still retries quickly,** since its machine has not yet heard of the peak.

A deputy now insists, as its combiner does. It had given way like any writer, so in two virtual runs the log stood still for up to 1.7 s after the combiner's death. With that change and those to `head` below, the cloud's p99 went from 3.8 and 2.7 s to 2.5 and 1.7.

A process that was behind its neighbours [hardly retried at all](bugs/crest-02-retry-left-to-a-neighbour.md).

## A laptop's requests

A laptop's first poll into a peak always takes two requests, since its guess is short. These changes came earlier, and were not measured by themselves.

| Change | Why |
|---|---|
| A section that must move takes room for 2.5 s of the present rate (62f8788d). | Its room grew by half at each move, so a peak moved it about five times, and each move cost its laptops a request. A test's peak now moves one under 1.5 times on average. |
| A laptop in several teams asks again for the refused section alone (69a8bd89). | All of its reads had to get through at once. With half refused, three sections take 24 requests that way, and 6 this way, by arithmetic. |

A refusal between the two requests often makes the second short too. A larger guess would save about 6% of a peak's reads, by our count of two traces, and fill the far link for longer. It was not built.

## The size of `head`

*Wrong guess:* that sections keep too many rounds. In the real run they needed 0.26 MB in calm, and took 0.93 with their spare room and gaps. The rounds took 0.2 to 0.7. **A peak raised the sections to 2.3 MB, and they stayed so for a minute.**
The whole fleet had a storm or a peak every minute.

A room of four times its need now shrinks after 15 s. By itself that made things far worse: runners' p99 was 18 s and 5.6 s in the spell in which they shrank. It had brought forward [an overload](bugs/crest-03-shrinking-sections-overload-the-bucket.md)
that had always come a minute after a peak. With that fixed, the same two seeds gave 1.7 and 1.8 s, and nothing was refused. It may be what the whole fleet met late in its run, a minute after its 600 starts, but that was not traced.

**Peaks that come again pay for it.** A review built heads for 8 slots at a pace of 1.6 s, with a peak of 2 s at twenty times the rate. These are three peaks after the first, with the old rule and then the new:

| A peak every | Mean size of `head`, MB | Moves of each section a minute | Moves of the origin with no notice |
|---|---|---|---|
| 15 s | 1.07, 1.07 | 0, 0.4 | 0, 0 |
| 20 s | 1.12, 1.05 | 0.2, 0.7 | 0, 0 |
| 30 s | 1.13, 0.92 | 0.1, 3.4 | 0, 1 |
| 45 s | 0.97, 0.85 | 0.3, 2.1 | 0, 2 |
| 60 s | 0.98, 0.77 | 0, 1.7 | 0, 3 |

No section ever failed a reader that was 3.2 s behind. But each move costs its followers a read, so a peak after 30 s now costs about what a first one does. No fleet was run under such peaks.

Where reads are scarce, a crowd's rounds also stay in `head` for as long as any others, and each move of the origin is announced. They had stayed for 3 s, which is less than a follower's gap in a crowd.

Storing sections beside `head` was not tried. It needs a second PUT for each round, and a way to order the two. Packing them tightly would save about 0.3 MB, or 4 ms of a swap at 80 MB/s.

## What it costs smaller fleets

Nothing that we can see. All of this applies only at a pace of 1.25 s or slower, but for three things: sections shrink sooner, a refused read of all of `head` is repeated alone, and a writer that awaits an answer posts again later.
The transcripts of writers and pollers are unchanged. The reference fleet's benchmarks were not run again for this.

## Still missed

- **A peak's p99 is 6 s or more on real processes,** where the aim is 4. The combiner kept up in the second run, whose rounds we traced, but the bucket went on refusing reads for seconds.
- **Throw-away runners read the index and tables about 750 times a second in calm, and 1,600 in a peak and just after it,** by a trace of the third run. Nearly half are of the index, for a move to a newer snapshot, and we guess that the peak's batch fills their tails.
  That move could wait while `head` tells of an overload, as a full checkout's compaction does. It was not built.
- In calm the p99 is 2.0 s in the office, which is the pace and one commit. A larger budget would leave a peak less room.
- Most of the bill's miss is transfer, which nothing here lowers.
- In a peak each runner's machine downloads the sections' growth, about 1.4 MB. Beside the bucket that is cheaper than two more requests.
