# Benchmarks that do not flatter, and their floors

## The problem

Before tuning toward a floor we listed where the benchmarks were kinder than life. A commit was "visible" when
`follow()` gave a position, though rounds are decoded only when read, so a design could win by putting work off. Peaks
came every 60 s, which is also how long a combiner stands. The bill left out upkeep, and the store had no TLS.

## When is a commit visible?

| Option | Verdict |
|---|---|
| Read any key after each advance | Our first plan. But a round carries marks of its keys, so a read of another key decodes nothing. |
| Take every change from `watch` | Not tried. At 4,500 commits a second, 2,000 followers would make 27 million events a second. |
| Add a well-known key to each commit | Not tried. It changes the bytes of a commit, which the far link's floor rests on. |
| **Read keys that were likely just written, until one is new** | In a burst the three hottest. In `everyday` the shared plan fixes each commit's first key, and a follower tries the five called nearest to 0.35 s ago. |

On the reference fleet 81 to 86% of advances were timed by a record that they had brought, and the report gives that
share. The rest are timed by the reads that missed. A test gives the product a slow `get`, and expects the figure to show it.

## Peaks and upkeep

A run has one peak for each minute, each placed anywhere in the run. A Poisson count would be truer, but with five
expected, the number of commits and so the bill would swing from seed to seed. The bill "without the peaks" is gone,
since there may be no quiet stretch before the first.

Moving the store's clock on an hour would bring on real upkeep, but spoils the store for the next run. So a laptop takes
a snapshot and collects after the run, and that is charged 720 times. We expected tens of dollars, and it is $0.22: 46
requests, since the run's keys lie in a sixteenth of the parts. This leaves out other checkouts' looks at a due chore,
and the listing of two weeks' objects.

## The harsh profile

The store imitates TLS's time and bytes, and encrypts nothing. Where the network makes the links it must still be told
their round trips, or the far site would be spared the one that matters.

The first 409 refused a conditional write that arrived while a successful one had yet to be answered. Sixty racing
creates got none, probably because all were waiting for the same sync before any had won. Now a loser waits out its
latency, and then gets 409 if a winner overlapped it. A write whose condition holds is never refused. We do not know
that S3 is so kind, and the `overlap` fault remains for the worse case. In `everyday`, 149 of 174 lost races were 409s.

## Striking a standing combiner

`is_combining` is false for a combiner that only stands by, so the first runs struck nobody. The store now counts
requests by client, and the harness strikes the busiest, if it makes over 12 a second. That needs nothing of the
product but that a standing combiner listens by reading.

## The floors

Two small models replace two larger throwaway ones, one of which needed numpy and searched every site's pace. The new
one tries eight rules, in which a site's interval goes with a power of its price for each checkout.

| | The larger model | The lab's |
|---|---|---|
| Everyday p99 at $1,500, $2,000, $2,750 and $3,200 | 0.97, 0.70, 0.56, 0.52 s | 0.92, 0.70, 0.56, 0.52 s; 0.01 s more with another seed |
| The same at `harsh` | | 0.96, 0.74, 0.60, 0.56 s |
| Near burst; burst on the links | 2.3; 4.6 s | 2.36; 4.59 s |
| Near `sustained`; with no sharing | 5,300; 3,350 a second | 5,850; 3,440 |

The lab's `sustained` is higher, probably since its machines share posts only near the write limit, and its listings
give no post twice. With 30 checkouts the everyday "floor" came out at 2 to 8 s, above the measured figure, because a
combiner that always stands ate the whole bill. It is now given only where polls get half of the bill.

## c3467f6 on these benchmarks

Twenty virtual machines of 8 AMD EPYC cores ran 100 checkouts each, and another the store, with 40 million records. They
were 3 ms apart, through tunnels, and the network made the sites' links. Every answer was right.

| `everyday --seed 1`, one run each | `s3` | `harsh` |
|---|---|---|
| Call to visible, p99, and its floor at that bill | 0.95 s; 0.54 s | 1.13 s; 0.57 s |
| The same at the cloud, office and far sites | 0.85, 0.93, 1.25 s | 1.05, 1.11, 1.38 s |
| Wait for saved, p50 / p99 | 0.27 / 0.80 s | 0.31 / 1.25 s |
| A month's bill | $2,906 | $3,073 |
| A laptop's download | 4.2 kB/s | 4.4 kB/s |

| | Runs | Floor |
|---|---|---|
| Near burst: all saved | 4.1, 5.2, 5.3 s | 2.36 s |
| Its visible p99 | 1.3, 2.5, 2.1 s | 0.50 s |
| Burst on the links: all saved | 7.6, 8.9, 8.2 s | 4.59 s |
| Its visible p99 | 2.9, 3.5, 2.7 s | 1.26 s |
| Near `sustained` for 120 s | 1,586 a second; each 5 s from 1,061 to 2,045 | 5,850 |

The everyday p99 is at the top of the 0.80 to 0.95 s that the older benchmark gave, so one run cannot say what honesty
cost. The near bursts had 4 to 12% of their requests throttled, and the store ran 27 to 99 ms late at p99 in them.
On a shared host, 20 idle runners on a machine took 10.6 times the CPU of one.
