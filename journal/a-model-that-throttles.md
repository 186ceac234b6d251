# A model of the large fleet that can be throttled

## The problem

The [scale model](benchmarks-for-scale.md) runs 2% of 10,000 checkouts. Work on the large fleet will be judged by it, and it
was wrong in five ways. Each would have passed for a gain or a loss of the product.

| It had | So |
|---|---|
| The whole bucket's limit on reads, for 2% of the readers | Nothing was ever throttled. |
| A census of the sample alone | The first sweeper wrote no beacon, and the bill had about $2,800 of reads that a real fleet would not make. The product's default budget could not be tried. |
| A base of two parts | Its manifest was small, where a real one has about 400 kB. |
| No runners but the sample's | The log lacked 15 commits a second, and a join lacked thousands of places in line. |
| Laptops that keep all that small commits write | No design could have shown a gain from following less. |

## What was chosen

All the changes are in the lab, so that it can still measure 0.4.0.

| For | Chosen | Not chosen |
|---|---|---|
| The read limit | Each read of the sample counts for all the checkouts that it stands for. The stand-ins' count for nothing, since the sample has its share of the commits. Whoever lists counts once. | A limit that is 2% as high. The one combiner's reads would use most of it. |
| The census | A marker for each absent machine | Writing only the count. One run in four would count again, by arithmetic, and lose it. |
| The manifest | Seeding in parts of 312 records, which makes 1,600, and a manifest of 347 kB | Tiny parts beside the real ones, which the next fold joins. Padding the bytes, which would hide the gain of splitting a manifest. |
| Arrivals | One stand-in adds and removes their places in line | Real runners, each of which starts a renewer |

One constant is patched, in `absent.py`: a sweeper tells a long line from the ranks of the seated, and the sample has too few.

## What it says of 0.4.0

`large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 30 --seconds 120 --keep-s 50 --seed 7103`, with the lab of
cefb16b and the product of 186ecad. The runs with and without `--keep-all` went side by side on 32 cores, and used 9 to 12. Cells
are medians of three, with the range. Every answer was right. Bills are modelled, and the mirror's latency is assumed.

| | One bucket | With `--keep-all` | A mirror | With `--keep-all` |
|---|---|---|---|---|
| Visible p99 before the peak, s: lasting runners | 19 (18 to 24) | 19 (12 to 31) | 1.3 (1.3 to 2.1) | 1.5 (1.2 to 2.3) |
| Office | 35 (30 to 49) | 51 (37 to 57) | 1.6 (1.5 to 3.2) | 2.4 (1.5 to 2.4) |
| Far | 38 (35 to 48) | 51 (46 to 59) | 20 (5.2 to 28) | 4.6 (3.9 to 32) |
| The peak's commits: office | 39 (31 to 51) | 50 (47 to 51) | 16 (13 to 17) | 16 (14 to 22) |
| Far | 44 (39 to 51) | 51 | 51 (49 to 51) | 51 |
| 600 starts together, p99 | 22 (12 to 29) | 13 (12 to 20) | 3.6 (3.5 to 6.2) | 4.5 (4.1 to 6.6) |
| The bucket's reads a second | 7,400 (7,000 to 7,700) | 7,800 (7,100 to 8,100) | 2,700 (2,400 to 2,700) | 2,400 (2,300 to 2,600) |
| Refused, % | 32 (28 to 39) | 37 (29 to 42) | 2.7 (2.0 to 3.6) | 3.8 (2.3 to 6.4) |
| An office laptop, kB a second | 22 (20 to 25) | 21 (20 to 23) | 27 (26 to 27) | 26 (26 to 27) |
| The bill, $ | 25,800 (23,900 to 28,000) | 23,800 (23,600 to 25,700) | 27,400 (26,700 to 27,900) | 26,700 (26,100 to 27,600) |
| Its floor | 7,100 | 14,100 | 6,700 | 13,800 |

Times near 50 s are cut short by the end of the run. The floor for teams is lower than an earlier estimate of $8,900, which was not traced.

**With one bucket, 0.4.0 does not carry this fleet.** The old model gave 3.6 s. The guess was that the limit would bite only
in the storm of starts and the peak. But a third of all reads were refused, over the whole time before the peak. The polls are 1,875 of those 7,400 a second.
One later run, on an overloaded host and with [shared checks](confirming-once.md), logged every request. Between the storms it made 5,600 reads a second:

| Reads of | A second |
|---|---|
| `head`, with 350 that began past its end | 2,750 |
| The sweepers' seats | 2,260 |
| Tables | 530 |

**So the beacon spares far less than was hoped, and the bill did not fall by $2,800.** It is written now, but in one trace it stood still for 14 s while the first seat
changed hands, and a runner trusts it for under 4 s while it polls every 2.9. How much of that a real fleet would meet is not known. While the bucket refused
most reads, throw-away runners asked for `head` 9,400 times a second, and listed snapshots and segments 1,100 times.

Keeping one team gains a laptop nothing yet, since it downloads the whole log either way.
