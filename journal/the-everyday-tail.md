# The everyday tail on one host

## The problem

With all 2,000 checkouts on one host, 7a91371 gave a visible p99 of 1.66, 0.99 and 1.21 s, where 0.2.3 gave
[0.88, 0.81 and 0.73](format-3-on-one-host.md). The floor is 0.58 s.

## Where the time went

We ran 0f6ba7e at full size with every request and round traced, and one process in ten profiled. Times are the medians, in ms, of the
115 commits of the peak. The seed was 3902.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Visible p99, s | **1.50** | 0.59 | 0.60 |
| The same for 0.2.3, just before | **1.19** | **0.84** | 0.58 |
| Seconds for which the virtual cores waited for real ones | 256 | 81 | 1 |
| CPU of a machine of twenty for each commit | 32 | 28 | 26 |
| From the call to the post | 18 | 6 | 5 |
| Until the combiner has it | 180 | 100 | 84 |
| Until its round begins | 85 | 43 | 37 |
| The swap | 156 | 80 | 74 |
| Until the writer has the verdict | 85 | 31 | 35 |
| In all the peak, the combiner's CPU; its wait for a core | 238; 2,227 | 289; 773 | 279; 845 |

So both releases needed nearly all 32 cores in the peak, and a host that was a sixth slower doubled the tail. The combiner then waited for a core
at every step. In run 1, two of the peak's last posts were also not heard for 1.2 and 1.3 s, and neither was sent again. Two rules can explain
that, though the trace does not prove it:

- Seven listings in eight looked back only 0.2 s. After a peak the eighth is seconds away.
- A writer whose timers ran late put off its next post by up to 1.2 s. That rule was new since 0.2.3, and meant for a burst's first second.

Python's collector took 4 to 11 CPU-seconds of each peak. The trace's own notes add to that, and we left it.

*Wrong guess:* that one change was to blame. On a scale model of 220 checkouts and four cores, nothing stood out from the noise.

| Visible p99 in the scale model, s | Three seeds |
|---|---|
| 0.2.3 | 0.64, 0.63, 0.64 |
| 0f6ba7e | 0.79, 0.65, 0.60 |
| With no allowance for late timers | 0.55, 0.78, 0.64 |
| With no deleting of posts | 0.67, 0.55, 0.62 |
| With polls 1.4 times as often in a peak, not twice | 0.58, 0.64, 0.54 |

The deputy played no part in the traced peaks, whose crowd stayed under 40.

## The options

These are from virtual time: 100 checkouts at the reference fleet's distances, and about 3,000 commits. To imitate a full host, each process
was paused again and again through each peak, for up to 0.3 s at a time.

| Change | Visible p99 with free CPU | On the imitated full host | Verdict |
|---|---|---|---|
| 0.2.3 | 0.561 | 1.10 | |
| 0f6ba7e | 0.563 | 1.20 | |
| No allowance for late timers | | 1.17 | It is what [calms a burst](cost-of-a-wake.md#a-bursts-first-second). |
| None while `head` names few writers | | | Not run. `head` names few in a burst's first second too. |
| **None once a round since the post names few writers, and a calm log's listings all look back 2 s** | 0.570 | 1.15 | Chosen |
| Also list without a pause from six writers | 0.565 | 1.13 | Within the noise, for $4 a month |
| Polls in a peak 1.5, 1.3 and 1 times as often | 0.569, 0.571, 0.598 | | Every fleet would pay. A full host now spaces its own wakes. |
| **An idle runner takes no step for a round that leaves jobs alone** | | | Chosen. Its steps were 13 to 14% of the fleet's CPU. Twelve watched runners now take 22 steps in 50 commits, against 226. |

With free CPU, 86% of the tail is commits outside the peaks, which wait for a laptop's next poll. Only more polls or a mirror would shorten that.

## At full size

`everyday --seconds 60 --seed 3903`, in turn on one 32-core host. This build also has cheaper wakes, so no gain here is one change's own.

| | 0.2.3 | 7d52db0 |
|---|---|---|
| Visible p99, s; the floor is 0.57 | 0.624, 0.587, 0.736 | 0.617, 0.590, 0.582 |
| The longest wait to be visible, s | 3.7, 1.8, 3.8 | 1.0, 1.0, 1.1 |
| Saved p99, s | 0.57, 0.54, 0.84 | 0.54, 0.53, 0.54 |
| Saved p50 in the peak, s | 0.32, 0.23, 0.35 | 0.22, 0.21, 0.22 |
| The checkouts' CPU, s | 680, 659, 693 | 479, 447, 442 |
| Cores in use at the peak | 29.7, 29.0, 29.2 | 26.2, 25.3, 25.8 |
| A month's bill | $2,683, $2,723, $2,707 | $2,729, $2,740, $2,705 |
| Seconds for which the virtual cores waited | 1, 7, 95 | 2, 1, 0 |

The CPU is a clear gain. The p99 is within 0.2.3's range, and the new build never met a slow host, so these runs do not show how it fares on one.

## Elsewhere

| | Before | After |
|---|---|---|
| `harsh`, in the scale model on a busy host: visible p99 of two seeds, s | 0.2.3: 1.02, 0.98 | 1.02, 0.65 |
| Virtual time, with the combiner killed in each peak: saved p99 of the writes called within a second, s | 1.13 | 1.13 |
| MinIO, 20 writers on a busy host: commits a second | 168, 125, 122 | 155, 115, 86 |

The last row is noise: five more runs of each ranged from 4 to 132, as the host got busier. In virtual time those
writers make the same requests before and after, and a listing has 24 names in place of 23. Writes on MinIO had indeed become 15% slower
than at 0.2.3, but [for other reasons](posted-writes-on-minio.md), and came back with these changes in place.
