# What the bug fixes cost

With 500 checkouts, the main job is no slower for 0.2.0's bug fixes. One cost showed: on servers other than Amazon S3, a
commit after a second's quiet waits about 20 ms longer, for [one more read](bug-loss-59-replication-turned-on.md).

0.2.1 stores a [spare](../docs/format.md#spares) of each round. On a server that is treated as Amazon S3, the main job is
no slower for that, and its bill is 4% higher. On other servers a write waits for the spare, so **a lone writer waits twice
as long**. [The figures](#021-against-020) are at the end.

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

Not measured for 0.2.0: the full fleet, bursts, a fleet on the other server, a bucket that keeps versions, and fixes after bae9040.

## 0.2.1 against 0.2.0

6ce61cb, a build of 0.2.1, ran in turn with 067cb2b, which is 0.2.0. The method was the same, with 6ce61cb's lab, three runs
each and no warm-up. Every run passed its checks. `everyday` had one machine. On a second, these two lines ran one after
the other, and then the four `lone` runs at once:

    bucketlog-lab bench burst --checkouts 500 --link-share 0.25 --give-up-s 30 $common
    bucketlog-lab bench sustained --writers 350 --all-near --seconds 15 $common

| Figure | 067cb2b | 6ce61cb |
|---|---|---|
| `everyday`: call to visible, p50, ms | 288 (279 to 298) | 279 (272 to 284) |
| Its call to visible, p99, ms | 588 (576 to 596) | 551 (548 to 575) |
| Its wait for saved, p50, ms | 207 (194 to 208) | 185 (179 to 187) |
| Its wait for saved, p99, ms | 566 (545 to 571) | 531 (491 to 590) |
| Its GETs in the minute | 38,629 (38,415 to 39,376) | 39,181 (38,498 to 39,265) |
| Its LISTs | 473 (397 to 522) | 411 (368 to 508) |
| Its PUTs | 965 (958 to 969) | **1,139** (1,131 to 1,149) |
| Its bill for a month, $ | 1,048 (1,039 to 1,077) | **1,091** (1,079 to 1,096) |
| `burst`: all 1,250 saved, s | 3.26 (3.06 to 3.50) | 3.54 (3.02 to 3.81) |
| Its call to visible, p99, ms | 683 (668 to 726) | 686 (672 to 717) |
| Its wait for saved, p99, ms | 719 (718 to 723) | 731 (715 to 754) |
| Its PUTs | 1,535 (1,522 to 1,560) | 1,533 (1,515 to 1,562) |
| `sustained`: commits a second | 1,173 (1,147 to 1,201) | 1,190 (1,163 to 1,209) |
| Its wait for saved, p99, ms | 447 (442 to 460) | 446 (437 to 453) |
| Its PUTs for each commit | 1.05 in each run | 1.06 in each run |
| `lone`: wait for saved, p50, ms | 64 (64 to 67) | 64 (64 to 67) |
| Its requests for each commit, with polls | 2.1 in each run | **3.0** (2.9 to 3.0) |
| `lone` with the gap: wait for saved, p50, ms | 70 (59 to 76) | 58 (55 to 66) |
| `lone` on the other server: wait for saved, p50, ms | 65 (65 to 71) | **131** (130 to 137) |
| Its commits a second | 14.1 (13.4 to 14.4) | **7.1** (7.1 to 7.2) |
| Its requests for each commit, with polls | 2.1 in each run | **4.3** (4.2 to 4.3) |
| The same with the gap: wait for saved, p50, ms | 100 (86 to 100) | **154** (147 to 158) |
| Its requests for each commit, with polls | 7.0 (6.9 to 7.0) | **9.6** (9.5 to 9.6) |

At S3's prices, 174 more PUTs a minute are $38 of the $43 that the bill rose. A crowd's commits share a round, and so its
spare. The shorter waits in `everyday` are not claimed as a gain: 6ce61cb's are like bae9040's above. The burst's median is
0.28 s later, and just outside 067cb2b's range, but 6ce61cb had both the quickest run and the slowest, so three runs do not
settle it.

Not measured for 0.2.1: the full fleet, a fleet on the other server, `jobs`, commands, a bucket that keeps versions, and
changes after 6ce61cb, some of which are to spares.
