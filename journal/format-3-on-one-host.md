# What the work on the main job did to 2,000 checkouts on one host

Each change was tuned on a scale model of 250 checkouts and four cores. These runs had the whole reference fleet on one
32-core host, at the `s3` profile, in turn with 0.2.3. Each cell gives its runs in order.

| Workload and figure | Commit | 0.2.3 | Then |
|---|---|---|---|
| `burst --all-near`: all saved, s | a001364, after [cheaper polls](cost-of-a-wake.md) | 12.2, 10.7, 6.6 | 7.4, 6.5, 6.5 |
| `sustained --all-near --seconds 15`: commits a second | 08ce9f5, which also deletes decided posts | 626, 1,378, 1,371 | 1,527, 1,435, 1,630 |
| | a028306, after [shared posts](shared-posts-and-a-deputy.md) | 1,095, 1,386, 1,477 | 1,510, 1,768, 1,596 |
| `everyday --seconds 60`: visible p99, s | 7a91371 | 0.88, 0.81, 0.73 | **1.66, 0.99, 1.21** |
| Its saved p99, s | | 0.88, 0.86, 0.70 | **1.72, 1.17, 1.18** |
| Its visible p50, s | | 0.40, 0.38, 0.36 | 0.42, 0.36, 0.37 |
| An office laptop's CPU for a commit, ms | | 2.3, 2.2, 2.0 | 1.5, 1.3, 1.3 |
| A machine of twenty's, ms | | 34, 33, 31 | 37, 31, 32 |

The host's virtual cores waited long in 0.2.3's first two bursts, so those show no gain.

**The everyday tail got worse,** with the wait for "saved". [Later runs](the-everyday-tail.md) traced it, and ended at 0.59 s.

*Wrong guesses:* that polls were what filled the cores in a burst, and then that each checkout indexed every change. Polls got
cheaper and the burst did not, and the tail is indexed only on demand. In `sustained` the fleet still spends about 4 ms for each time
that a checkout advances, on a machine of twenty as on a laptop.
