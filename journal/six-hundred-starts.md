# Six hundred starts

## The problem

In [the whole fleet](where-the-time-goes.md#the-whole-large-fleet), 600 cold starts together took 11 s at the median and 22 at p99, against a target of 5. Each had no request in flight for 82% of its wait.

A trace of every request of real starters, at 2%, showed why. The bucket refuses about half of all reads for two or three seconds, and then none. By [the earlier rule](storms.md#why-a-cold-start-had-slowed),
a third refusal meant a pause of 3 s, and spaced out every later read. So most starters slept through an idle bucket, and chance decided who slept longest.

**The floor.** The polls leave about 1,000 reads a second, and the bucket allows a second's burst. So 600 starts of 20 reads need about 4 s even if the polls yield a fifth. Each read that a start saves is worth about 0.4 s at p99.

## The pause

A queueing model compared about 170 rules. It has a bucket of 4,800 reads a second, 5,400 pollers with the product's retries, and starters that read one thing after another. Times are in seconds, and are **modelled.**

| After a refusal | 600 starts of 20 or 22 reads: p50; p99 | Others' p99 | 3,000 at once: p99 | Others' p99 |
|---|---|---|---|---|
| 0.1 s, six times as long for each recent one (before) | 4.3; 9.2 | 2.3 | 24 | 2.8 |
| A poller's quick retry | 3.7; 6.1 | 3.6 | 18 | **15** |
| Always 0.4 s | 4.3; 6.2 | 2.7 | 19 | **14** |
| A quick retry, and a wait after each answer by the share refused | 3.9; 6.3 | 2.9 | 21 | **12** |
| 0.1 s for each of three, and then twice as long | 3.6; 6.8 | 2.6 | 19 | 3.2 |
| The same, and then 1.5 times | 3.6; 6.4 | 2.6 | 18 | 3.9 |
| Twice as long, but at most a quarter of the time since the first refusal | 3.6; 7.4 | 2.6 | 19 | 3.7 |

The second to fourth rows have 22 reads for the 600 and 16 for the 3,000, and the rest 20 and 12.

Any rule that stays gentle is as good as another for 600, and ruins everyone else when 3,000 come. **So the pause is 0.1 s for each of the first three recent refusals, and then grows 1.6 times with each.**
Reads are spaced out only beyond those three. A refused post still means the longest pause at once.

## The requests

| Change | Saves each start, by itself | Costs |
|---|---|---|
| The traits are listed beside `head`, and read once after it. They were read before it too, and a refusal of the last read threw all three away. | 1 read in calm, and up to 3 answered ones in the traces of a storm | The probes wait for that read. A far join that needs only a manifest takes one more trip. |
| The first read is of the last 768 KiB of `head`. Its trailer says where the sections end. | 0.8 MB of 1.6, and more with longer sections | A second request if the rounds are longer than that, as just after a peak |
| A machine downloads a manifest in pieces once | 0.64 reads and 0.1 to 0.2 MB where 2.8 join together, by arithmetic | |
| A table of up to 1 MiB with kept system records at both ends is fetched whole | 4 reads of 5, and two steps, where the manifest has no copy of it | Jobs' own records in between, if the snapshot lists no live records |

The traits' evidence is what it was: a listing and a read must both find none, and the read must follow the store's creation. A review found [a gap in that](bugs/plumb-02-listing-from-before-the-store.md).

*Passed over:* reading the header first, and then the rest. It saves every byte of the sections, but costs each start a read, and reads are what is scarce.

## The figures

**Real processes,** once each and in turn, on 32 cores with a load of 35 to 60: `large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 20 --seconds 60 --keep-s 50 --seed 7103`.

| Seconds | Before | After |
|---|---|---|
| 600 together, p50 and the last of 12 | 6.4; 8.4 | 3.6; 4.7 |
| A cold start at any time, p50 and the last of 9 | 2.7; 6.3 | 1.1; 1.6 |
| Visible p99 before the peak, the storm included | 2.28 | 2.34 |
| The longest wait to show then | 4.6 | **8.4** |
| Visible p99 of the peak's commits | 4.6 | **6.1** |
| Answered requests of one of the 600, up to its post | 14 to 19 | 11 to 16 |
| Its download, MB | 1.9 to 2.2 | 0.9 to 1.4 |

An earlier run of the old code, at a load of 100, took 8.6 and 12.1 s for the 600, and its peak's p99 was 8.2. So the peak's figure varies by more than this difference.
At loads of 150 to 380 the combiner lacked a core, and both versions fell into a lasting overload. Side by side, the 600 then took 36 s before and 14 after. One run of the new code alone ended with `Unavailable`.

**A lone start** is no quicker. `cold-start --hours 1 --only read write --seed 1` ran twice for each version, in turn, at a load of about 90. Times are medians of five.

| Seconds | Before | After | Requests |
|---|---|---|---|
| Join and read | 0.79, 0.74 | 0.61, **1.28** | 12 to 10 or 11 |
| Join and write | 0.98, 0.92 | 0.86, **1.08** | 21 to 19 or 20 |
| Join and read, at 200 ms | 2.06, 2.14 | 2.04, **2.51** | 13 or 14 to 12 |
| Join and write, at 200 ms | 2.53, 2.52 | **2.68, 2.69** | 24 to 23 |

**In virtual time,** at 2%, with four storms of 12 starts on each of two seeds. That store has no layers or sections, so only the traits' change applies there.

| Seconds, for each seed | Before | The pause alone | All |
|---|---|---|---|
| p50 | 3.9, 2.3 | 2.6, 2.1 | 2.4, 1.9 |
| The last | 9.3, 6.4 | 6.1, 5.2 | 5.6, 6.2 |
| Others' visible p99 at the worst site, while the storm lasts: the mean of eight, and the range | 2.5 (1.9 to 3.2) | **3.4** (3.0 to 3.7) | **2.9** (2.1 to 4.2) |

So others pay a little, for a shorter time. A first pause of 0.15 s gave them nothing back.
At 1%, the last of 3,000 laptops that wake was current after 5.9 and 6.8 s, where it took 8.4 and 7.7. Others' p99 was unchanged.

## Leavers

A runner that is leaving no longer asks for a sweeper's seat, and a checkout that is being refused does not move to a newer snapshot as it closes. Neither gain was measured.

The model does not reproduce the 21 s for which the whole fleet's leavers went on. Its 7,000 leave in 3 s at the median and 5 at most, with either pause. In the benchmark a leaver also syncs and waits to show that commit, which a real one does not.
A leaver could go once its post is stored, and save its looks. But a post can be missed in a crowd, and a dead place in line costs a job seconds. That was not built.

## A fault in the model

With the new pause, the test of 5,600 runners that start and leave failed, at 1.9 rounds a second while they left. The model had counted the combiner's deputy for a hundred processes, though a fleet has one, and it lists the inbox without a pause.
That made up to 140,000 listings, which crowded out the combiner's. *Wrong guess:* that writers in a crowd still needed the steep pauses. Two ways of restoring them left the listings as high.

With the deputy counted once, the versions are alike. These are six seeds at 1%, in virtual time.

| | Before | After |
|---|---|---|
| Rounds a second while they start | 5.6 to 7.2 | 5.5 to 7.1 |
| Others' visible p99 then, s | 3.5 to 5.8 | 3.4 to 5.3 |
| Rounds a second while they leave | 5.2 to 7.3 | 5.7 to 6.7, and **3.2** on one seed |
| Others' visible p99 then, s | 3.4 to 4.4 | 3.3 to 4.0, and **7.7** on that seed |

On that seed the log stood still for 3.1 s. Its cause was not traced.
