# What the bug fixes cost

With 500 checkouts, the main job is no slower for 0.2.0's bug fixes. One cost showed: on servers other than Amazon S3, a
commit after a second's quiet waits about 20 ms longer, for [one more read](bug-loss-59-replication-turned-on.md).

## Method

bae9040, which has most of the fixes, ran in turn with the release c3467f6, and then with b1c2b94, which is 0.2.0 before
them. Each comparison had a virtual machine of 32 AMD EPYC cores and 128 GB with no other work, and the test store on
loopback. The lab was always bae9040's, so both sides were measured alike. Each line ran in the tree under test:

    common="--seed 1 --profile s3 --product . --json"
    bucketlog-lab bench everyday --checkouts 500 --link-share 0.25 --seconds 60 $common
    bucketlog-lab bench lone --seconds 30 --peers $common
    bucketlog-lab bench lone --seconds 30 --gap-s 1.1 --peers $common
    bucketlog-lab bench jobs --checkouts 20 --concurrency 4 --jobs 500 --lead-in-s 3 --give-up-s 30 $common

The test store is spared the extra read, as Amazon S3 is. So `lone` also ran against a copy of it whose `Server` header,
in `store/server/connection.py`, was changed to `other`. The four `lone` runs ran at once, each with its own store.

A cell gives the median of three runs and their range. There was no warm-up, and every run passed its checks. `everyday`
made 221 writes, the same in each run, so its p99s rest on a few commits. A `lone` run with a gap made 25 or 26.

## Against the release

This gain came before the fixes: b1c2b94 has it too.

| `everyday` | c3467f6 | bae9040 |
|---|---|---|
| Call to visible, p99, ms | 866 (857 to 964) | 584 (568 to 590) |
| Wait for saved, p50, ms | 274 (252 to 277) | 185 (183 to 191) |
| Wait for saved, p99, ms | 979 (911 to 1,007) | 566 (564 to 593) |
| A month's bill, $ | 1,040 (1,015 to 1,052) | 1,044 (1,041 to 1,050) |

## Against 0.2.0 before the fixes

| Figure | b1c2b94 | bae9040 |
|---|---|---|
| `everyday`: call to visible, p99, ms | 565 (562 to 570) | 561 (542 to 568) |
| Its wait for saved, p50, ms | 187 (183 to 188) | 183 (182 to 194) |
| Its wait for saved, p99, ms | 545 (540 to 552) | 509 (507 to 534) |
| Its bill for a month, $ | 1,036 (1,026 to 1,038) | 1,037 (1,019 to 1,051) |
| `lone`: wait for saved, p50, ms | 65 (65 to 66) | 66 (64 to 67) |
| The same with the gap | 67 (62 to 69) | 70 (62 to 72) |
| The same on the other server, with no gap | 64 (63 to 68) | 65 (65 to 67) |
| The same on the other server, with the gap | 75 (66 to 80) | **93** (86 to 110) |
| Its requests for each commit, with polls | 5.7 (5.7 to 5.8) | **7.0** (6.9 to 7.0) |
| `jobs`: all 500 done, s | 3.5 (3.1 to 3.6) | 3.3 (3.3 to 3.4) |

Between the two comparisons bae9040's own medians in `everyday` moved by 23 ms (visible p99) and 57 ms (saved p99), so
smaller differences there are noise.

Not measured: the full fleet, bursts, a fleet on the other server, a bucket that keeps versions, and fixes after bae9040.
