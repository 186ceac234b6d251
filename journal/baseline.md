# The baseline: direct swaps

Baseline commit: ffa1e7ec280daeb998a9d0975298afbc1b34d8ba

That commit is from just before combining. Every writer swaps `head` itself, and backs off when it loses. It is compared
here with ea80775, which combines. That commit also has half an hour of other work, so small differences should not be
put down to combining.

## Method

One 32-core AMD EPYC virtual machine, running nothing else, held the test store (`s3` profile) and 2,000 checkout
processes. Each commit was installed with `pip install .` into its own environment, and the two ran in turn, three
times each, with no warm-up. Every run had a new store of 100,000 records, new checkouts and a new seed.

    bucketlog-lab bench burst --give-up-s 30
    bucketlog-lab bench everyday

Cells give the three runs in order. Every run that finished passed its checks.

## The burst: 5,000 commits from 1,400 writers

| | Baseline | Combining |
|---|---|---|
| Saved | 599, 624, 614 in 30 s | all, in 4.63, 4.45, 4.42 s |
| Commits a second | 20.0, 20.8, 20.5 | 1,080, 1,123, 1,130 |
| Wait for saved, p50 | 2.1, 2.7, 2.4 s | 0.71, 0.71, 0.70 s |
| Wait for saved, p99 | 26.4, 25.8, 25.9 s | 1.57, 0.97, 1.08 s |
| Call to visible, p99 | 26.8, 26.4, 26.2 s | 2.06, 1.40, 1.46 s |
| Calls that ended `Unavailable` | 1,118, 1,096, 1,092 | none |
| PUTs for each saved commit | 31 to 32 | 1.1 |
| Requests that got 503 | 13, 440, 134 | 3,498, 0, 1,548 |
| Cores busy, mean | 10.6, 9.2, 9.5 | 12.1, 11.8, 11.8 |

Combining saves about 55 times as many commits a second. The baseline's waits flatter it, since they count only the
writes saved within 30 s. At its pace the burst would take about four minutes; we did not run it to the end.

The protocol limited the baseline, not the cores: one swap lands every 50 ms, however many writers try.

## Everyday

**The baseline has no figures here.** All three runs stopped after about 80 s with `Unavailable: ... no answer in
time`. We kept only the end of the error, so we do not know which call failed. The same command passes with 20
checkouts. The likely cause is the start of 1,400 runners, with writes that a log of 20 commits a second cannot take
within the timeout.

| | Combining |
|---|---|
| Call to visible, p99 | 1.26, 1.34, 1.30 s |
| Wait for saved, p50 | 0.211, 0.189, 0.212 s |
| The same, outside the peak | 0.095, 0.102, 0.103 s |
| The same, in the peak | 0.285, 0.350, 0.334 s |
| Wait for saved, p99 | 0.44, 0.69, 0.60 s |
| Request bill for a month | $2,337, $2,326, $2,318 |
| Cores busy, mean | 5.1, 5.3, 4.9 |

The median wait missed its target of 0.15 s in every run. Nearly half of the commits fall in the peak, where a write
goes through the inbox: a PUT, a listing, a GET, a swap and a poll, in place of a GET and a swap.

## The last comparison

At the end we ran the baseline in turn with a5e53b8, three times each, leaving the runners out of `everyday` so that
the baseline could finish it. Its visibility at p99 was 3.9, 17.4 and 6.2 s, against 1.35, 1.27 and 1.37 s. Its median
wait was no worse than ours, since a write that wins its race does not pass through an inbox; it is the tail that
combining cures.

| Workload | Figure | Baseline | a5e53b8 |
|---|---|---|---|
| `everyday --runners 0 --seconds 30 --peak-s 1` | Call to visible, p99 | 6.2 s (3.9 to 17.4) | 1.35 s (1.27 to 1.37) |
| | Wait for saved, p50 | 0.20 s (0.13 to 0.21) | 0.18 s (0.15 to 0.20) |
| | Wait for saved, p99 | 5.5 s (2.9 to 17.4) | 0.66 s (0.66 to 0.67) |
| `burst --give-up-s 15` | Saved | 219 (204 to 220) in 15 s | All 5,000 in 4.52 s (4.39 to 4.55) |
| | Wait for saved, p99 | over 14 s | 1.13 s (1.05 to 1.26) |
| | Call to visible, p99 | about 15 s | 1.44 s (1.44 to 1.53) |

The baseline's burst times count only the writes that it saved. Each `everyday` run has about 100 commits.
