# What the bug fixes cost

With 500 checkouts, the main job is no slower for 0.2.0's bug fixes. One cost showed: on servers other than Amazon S3, a
commit after a second's quiet waits about 20 ms longer, for [one more read](bugs/loss-59-replication-turned-on.md).

0.2.1 stores a [spare](../docs/format.md#spares) of each round. On a server that is treated as Amazon S3, the main job is
no slower for that, and its bill is 4% higher. On other servers a write waits for the spare, so **a lone writer waits twice
as long**. [The figures](#021-against-020) are below.

[0.2.2](#022-against-021) and [0.2.3](#023-against-022) showed no clear change in the main job or its bill. In 0.2.3,
**a shell job of five gets and five puts takes 18% longer at 40 ms from the bucket, and 25% longer at 200 ms**.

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

## 0.2.2 against 0.2.1

cef008b, which is 0.2.2, ran in turn with c3f3903, which is 0.2.1. The method was the same, on one machine: `everyday`, then the
four `lone` runs at once, then `jobs`. Each side used its own lab, whose benchmarks, fleet and store are the same code. There
were three runs each and no warm-up, and every run passed its checks.

| Figure | c3f3903 | cef008b |
|---|---|---|
| `everyday`: call to visible, p50, ms | 279 (276 to 282) | 287 (286 to 288) |
| Its call to visible, p99, ms | 575 (564 to 576) | 575 (570 to 580) |
| Its wait for saved, p50, ms | 189 (189 to 193) | 200 (191 to 204) |
| Its wait for saved, p99, ms | 547 (450 to 573) | 546 (542 to 560) |
| Its bill for a month, $ | 1,084 (1,078 to 1,094) | 1,074 (1,067 to 1,087) |
| `lone`: wait for saved, p50, ms | 69 (65 to 71) | 65 (65 to 66) |
| The same with the gap | 64 (62 to 81) | 65 (57 to 79) |
| The same on the other server, with no gap | 137 (131 to 138) | 136 (131 to 136) |
| The same on the other server, with the gap | 158 (156 to 164) | 158 (157 to 169) |
| `jobs`: all 500 done, s | 3.55 (3.47 to 3.55) | 3.54 (3.53 to 3.75) |

The two p50s of `everyday` are 8 and 11 ms later, and outside c3f3903's ranges. But cef008b's own runs in the next table reach
into those ranges, so three runs do not settle it.

Not measured for 0.2.2: the full fleet, bursts, a fleet on the other server, a bucket that keeps versions, and commands against 0.2.1.

## 0.2.3 against 0.2.2

48b8c70, a build of 0.2.3, ran in turn with cef008b in the same way, on another such machine. Every run passed its checks. Each
ended with this line, whose figures are medians of five:

    bucketlog-lab bench shell --repeats 5 --only job put $common

| Figure | cef008b | 48b8c70 |
|---|---|---|
| `everyday`: call to visible, p50, ms | 285 (279 to 288) | 278 (278 to 301) |
| Its call to visible, p99, ms | 574 (547 to 577) | 567 (566 to 572) |
| Its wait for saved, p50, ms | 196 (189 to 206) | 194 (192 to 202) |
| Its wait for saved, p99, ms | 521 (481 to 540) | 563 (538 to 611) |
| Its bill for a month, $ | 1,082 (1,080 to 1,087) | 1,086 (1,070 to 1,114) |
| `lone`: wait for saved, p50, ms | 67 (66 to 71) | 66 (65 to 66) |
| The same with the gap | 72 (65 to 73) | 64 (58 to 69) |
| The same on the other server, with no gap | 136 (133 to 139) | 140 (134 to 140) |
| The same on the other server, with the gap | 152 (148 to 162) | 163 (151 to 177) |
| `jobs`: all 500 done, s | 3.55 (3.54 to 3.59) | 3.44 (3.32 to 3.57) |
| `shell`: a job of five gets and five puts, near the bucket, ms | 1,355 (1,045 to 1,388) | 1,447 (969 to 1,496) |
| The same with a round trip of 40 ms | 1,767 (1,765 to 1,842) | **2,088** (2,074 to 2,144) |
| The same with 200 ms | 3,594 (3,564 to 3,673) | **4,489** (4,427 to 4,744) |
| `put` with no open process, near the bucket, ms | 489 (457 to 519) | 484 (372 to 516) |
| The same with 40 ms | 544 (519 to 599) | 552 (543 to 610) |
| The same with 200 ms | 1,180 (1,110 to 1,209) | 1,072 (1,066 to 1,108) |

The job's five puts each make [one more GET](bugs/ci-02-conflict-with-an-earlier-rewind.md). The job lost 0.32 s at 40 ms
and 0.90 s at 200 ms, which is about five such requests, though that fix was not timed alone. Near the bucket the noise is larger
than that cost.

Three more medians lie just above cef008b's ranges: the saved p99 of `everyday`, by 23 ms, and both of `lone` on the other server,
by 1 ms. Each has a run inside that range, so three runs do not settle them.

Not measured for 0.2.3: the full fleet, bursts, a fleet on the other server, a bucket that keeps versions, other commands, imports,
recoveries, and changes after 48b8c70.

## 0.3.0's fixes against 0.2.3

Builds of 0.3.0 ran in turn with d2eef10, on fresh 32-core AMD EPYC machines that shared their hosts. Every run passed its checks. Each
store was new, and so did not [wait for spares](waiting-for-spares.md). Cells are medians, with ranges.

    bucketlog-lab bench everyday --checkouts 500 --link-share 0.25 --seconds 60 --profile s3
    bucketlog-lab bench lone --seconds 10 --peers --profile s3
    bucketlog-lab bench jobs --checkouts 20 --concurrency 4 --jobs 500 --lead-in-s 3 --give-up-s 30 --profile s3
    bucketlog-lab bench burst --all-near --give-up-s 60 --profile s3
    bucketlog-lab bench sustained --writers 350 --all-near --seconds 10 --profile s3
    bucketlog-lab bench shell --repeats 3 --only job put --profile s3

| Figure | d2eef10 | 0.3.0 |
|---|---|---|
| *3e041ba, seed 1, three runs* | | |
| `everyday`: visible p99, ms | 559 (556 to 605) | 567 (560 to 583) |
| Its saved p99, ms | 531 (503 to 559) | 548 (546 to 555) |
| Its bill for a month, $ | 1,079 (1,073 to 1,085) | 1,069 (1,064 to 1,075) |
| `lone`: saved p50, ms | 69 (68 to 70) | 64 (64 to 68) |
| `jobs`: all 500 done, s | 3.40 (3.36 to 3.48) | **3.53** (3.46 to 3.69) |
| `burst`: all saved, s | 5.6 (5.3 to 6.4) | 6.4 (4.9 to 6.9) |
| *daa0650, seed 2, three runs, on a crowded host* | | |
| `burst`: all saved, s | 9.3 (8.7 to 12.1) | 9.5 (5.7 to 17.6) |
| `sustained`: commits a second | 1,122 (977 to 1,196) | 964 (785 to 1,127) |
| `shell`: a job near the bucket, s | 1.39 (1.35 to 1.89) | 1.36 (1.30 to 1.55) |
| The same at 200 ms | 4.54 (4.43 to 4.84) | 4.79 (4.43 to 5.24) |
| *4bfff44, seed 3, four runs* | | |
| `burst`: all saved, s | 5.0 (4.8 to 10.2) | 6.2 (4.5 to 6.5) |
| Its visible p99, s | 2.0 (1.8 to 5.1) | 2.8 (2.0 to 2.9) |
| `sustained`: commits a second | 1,170 (1,143 to 1,201) | 1,180 (1,138 to 1,192) |

The second set settles little: its processors waited up to 516 s for the host's, and the slowest runs were those that waited most.
So did the one run of 10.2 s in the third.

The everyday job shows no clear change. Trivial jobs take about 4% longer. **Bursts may be slower:** the median is higher in all three
sets, though the ranges overlap. Three more runs on the development machine, with one lab driving both products, gave 6.5 s
(5.5 to 6.6) for d2eef10 and 5.9 s (5.9 to 6.0) for 89d5e39. Without [tail-01](bugs/tail-01-far-writer-loses-before-it-posts.md)'s change they gave 5.9 s (5.5 to 6.2), so that is not a cause.
A burst is bound by CPU, and a write has gained some:

| Fix | Its own cost, on a busy machine |
|---|---|
| [Writes of stopped loops](stopped-loops.md) | About 45 µs for each commit, and one more module to load at a process's first |
| [Fencing](failing-safe.md) | About 22 µs for each write, to look for holders above the process |
| [The renewer](renewer.md) | 15 to 17 MB for a runner. Its first job starts after 563 ms, against 507. |
| loops-10 | A task for a full thread pool takes 211 µs of CPU, against 7, in one run |

An existing store on Amazon S3 also waits for spares until it is told not to, which was timed only in the simulation.

Not measured: the full fleet's `everyday`, the `harsh` profile, and other servers.
