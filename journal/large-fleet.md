# What binds the large fleet

## The problem

[The scale model](benchmarks-for-scale.md) of 10,000 checkouts was written before records on demand, filters and expiry. With all three in use, every answer
was right, but laptops were still sent more than their links carry: 62 kB a second each in the office, and 37.5 far away. The log itself is about 19.
A trace of each request showed where the rest went.

The runs are `large-fleet --share 0.005 --large-records --records 500000 --lead-in-s 60 --seconds 120 --keep-s 50 --seed 1`, but for the first, which was shorter.
Each is **one run on four cores of a busy host,** so trust the bytes more than the times. Bills and floors are modelled, and the mirror's latency is assumed.

## Changes

| Found | Change | Gain by itself |
|---|---|---|
| **Every laptop swept.** It left a sweep to others for at most a hundredth of the `keep`, and not at all for records in the tail. After its wait it asked only whether a sweep was due, and with a short `keep` the next one was. So each fetched the batches and the log. | One on demand always yields, in a large fleet for at least the others' whole stagger. Another's sweep restarts the wait. | The first two columns below. Expiry is later: 15 s at the median, from 5. |
| **Three timeouts of a range fetched the whole object,** since only whole reads had longer tries. A far laptop asked three times for 99 kB, and then three times for 520. | Ranges have those tries too. | 132 kB to under 4.1 for one read, on the virtual bucket |
| **A move to a newer snapshot read the log again,** 400 kB, if one poll had brought an attachment from before the snapshot with rounds from after it. The held rounds then seemed to lack that attachment. | The tail gives only its own rounds' attachments. | Segments had been 1.6 kB a second in the office, and are now none. |
| **A laptop moved every 45 s.** At 12 rounds a second its tail filled in about 70 s, and the newest snapshot was already half a minute old. Each move took all of `head` (300 kB), the manifest (90) and its share of the layers. | A tail on demand takes four times the rounds. The limits on changes and bytes stay. | It moves about every 100 s. With the row above, the last two columns. |
| **A lasting crowd put off layers.** Bystanders did not look at the index among 50 writers. By arithmetic the real fleet always has about 56, which the model's few stand-ins hide. | They wait 30 s at most. | On the virtual bucket, no layer came in 100 s, and now one does. |

From the 60th second to about the 120th, with one bucket:

| | At first | Sweeps left to others | All the changes |
|---|---|---|---|
| kB a second to a checkout: office; far | 66; 89 | 46; 42 | 27; 33 |
| Visible p50 and p99, office | 4.0 and 22 s | 1.9 and 3.9 s | 1.8 and 3.5 s |
| Far | 66 and 99 s | 5.1 and 21 s | 2.5 and 12 s |
| Throw-away runners | 1.3 and 2.8 s | 1.4 and 2.8 s | 1.4 and 2.8 s |

The bill now adds the heartbeats of the stand-ins' jobs, $2,760. A stand-in renews a thousand leases with one request, and a runner with one job cannot.
It also stops before the peak, which was a third of a short run's commits.

## Against the targets

These are whole runs with all the changes, less the peak. A minute's bytes depend on how many moves fall in it, so the last column above is at the low end.
Other work overloaded the host from the first column's 130th second, so its times are the minute's above. Over that whole run they were 13 to 29 s.

| | One bucket | With `--poll-budget 3750` | With `--mirror` |
|---|---|---|---|
| Visible p99: target; floor | 2; 2.85 s | 2; 1.57 s | 0.6; 0.52 s |
| Throw-away runners | 2.8 s | 1.56 s | 1.18 s, and 0.66 in an earlier run |
| Office | 3.5 s | 7.6 s | 6.8 s |
| Far | 12 s | 37 s | 40 s |
| At the peak: runners; office; far | | 2.8; 23; over 50 s | 2.2; 25; over 39 s |
| A cold start, median of 6 (target 1 s) | 0.95 s | 0.98 s | 1.10 s |
| The bill, and its floor (target 1.2 times) | $29,200 ($14,100) | $34,900 ($16,200) | $32,700 ($13,800) |
| Reads | $5,560 ($2,050) | $7,420 ($3,990) | $5,380 ($1,590) |
| Writes | $4,740 ($3,780) | $4,810 ($3,780) | $3,580 ($3,120) |
| Listings | $350 ($65) | $390 ($65) | $160 ($15) |
| Transfer | $18,580 ($8,240) | $22,320 ($8,320) | $23,560 ($9,040) |

**The targets for laptops and for the bill are missed.** The cold starts are of a 40 MB store, and leave out Python's start. Only three started together.
The one machine of lasting runners often had the combiner, so its times say little.

## What still binds

- **The far link.** The log takes half of it, where the floor allows a laptop 11 kB a second and none of the jobs' commits. Moves take most of the rest, and a peak
  makes many fall due at once. These laptops keep all that small commits write, which is the worst case, and fetch it again in layers. A link of five laptops also
  queues behind one move for seconds, as one of a thousand would not. Neither folding kept records locally, nor a move without all of `head`, was tried.
- **The default poll budget** keeps one bucket above 2 s. Twice as much met that in the cloud. The default stays, since that is two thirds of a new bucket's reads, and the model never throttles.
- **Waiting jobs** are all fetched by every join. The model has no backlog, so that was not measured.

Wrong guesses: sweeps listed the heartbeats about three times a second, the census was hardly seen, and a process took 54 to 116 MB. But the model has few heartbeats and markers to list.
Its reads are too dear, since it scales up the checks of the watchers' seats, which grow with the logarithm of a fleet, and its own sampled reads.
