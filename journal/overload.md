# More writes than the log takes

## The problem

Offered 8,000 commits a second, a small fleet once saved 476, on full cores. The aim is that at three times its capacity the log keeps 90% of its best rate, and refuses the rest promptly.
Every earlier benchmark of a crowd was a closed loop, in which a writer waits for one commit before its next. An open loop showed three separate faults.

## 1. Each new write cost a look at all the others

A profile of six real writers, offered 1,000 commits a second each, had 55% of their CPU in passes over the waiting writes. Each new write woke the writer's loop, and each step
of that loop works out when every write is due. So the further behind a process was, the less it had left for catching up.

These are `bench sustained --all-near --writers 6 --checkouts 6 --rate 4000 --seconds 6`, twice each, on a host that others were using. Only CPU time is steady enough to compare.

| | The writers' CPU, s |
|---|---|
| Before | 37.2, 36.9, on six cores that were full |
| Work out once what the writes' timetables share | 34.5, 33.9 |
| That, and rest for 30 µs for each waiting write before a wait can end early | 25.0, 30.2 |

Posts leave at most every 17 ms anyway, so the rest delays little. A first version rested only while posting, and missed a racer that waits to read `head` again.

## 2. Writes were posted just before their timeouts

A writer in a crowd posts its oldest few writes. With a standing queue those are always about to time out, and each withdrawal takes the turn of another write.

These are 60 writers in virtual time, offered 1,500 writes a second for 24 s, with a timeout of 6 s. A crowd's share of posts was cut so that the log takes about 620.

| Each write in a line of its own, as threads' and a server's are | Saved a second, in the second half | The refused wait, p50 |
|---|---|---|
| Before | 259 to 319 | 4.8 s |
| **Refuse a new write if those waiting will need over 0.6 of its timeout** | 498 to 848, and 608 on average | 0 s |

Before, such a process could not even write under a lease. Leases, jobs and fenced writes are never refused in this way.

The rate counts only while more writes wait than may be posted, and decisions come steadily. Otherwise a quiet program's first burst, or an outage, would look like a slow log.

| Option | Why not |
|---|---|
| Post the newest first | It keeps the rate, but the old still wait for their whole timeout. Not built. |
| Drop from the front once the queue has stood for a few seconds | It refuses a burst that would have been through in time. Not built. |
| Refuse within a line too | One line kept its rate, at 526 to 906 a second, since its timeouts wait while it moves. A program that starts tasks faster than they are saved relies on that, as the manual has allowed. So a line's wait has no bound, and a server should give each request its own. |

## 3. A line that outran its rings was shut out

That is [line-03](bugs/line-03-line-shut-out-by-a-racer.md). One writer offered 100 writes a second in a line, beside a near one that never paused, for 16 seeds in virtual time.

| | Median wait, s | The longest of each seed, s | Listings |
|---|---|---|---|
| Before | 0.59 | 0.8 to 2.7 | 22 |
| A racer takes the role for writes that are blocked too | 0.55 | 0.8 to 1.7 | 24 |
| That, and a combiner lists at the next ring if any are blocked | 0.48 | 0.7 to 1.3 | 40 |

## A combiner that fails at the peak

In virtual time, 1,400 near writers among 2,000 checkouts made 5,000 commits, and the combiner was killed, or paused for good, after 1.2 s. One seed.
Saved p99 rose from 0.72 s to 1.03 in both, and visible p99 from 0.84 to 0.95. No write failed. So the deputy was left as it is.

## Not built: a combiner that swaps while its last spare is under way

It is safe if a spare is stored only once the round before is secured, and if such a round says that it does not prove the one before. Every user of "a successor is proof" must then know that.
An **unsafe** patch bounds the gain. This is `everyday` with 60 checkouts in virtual time, for two seeds.

| | Visible p50, s | p99 | The slowest 1% wait for a round, ms |
|---|---|---|---|
| As it is | 0.237, 0.235 | 0.530, 0.518 | 124, 98 |
| Overlapped | 0.201, 0.206 | 0.518, 0.497 | 65, 43 |

*Wrong guess:* that the p99 would fall by those 57 ms. Other commits, which were heard late or met a slow poll, take their places in the tail.
With [4 to 12% for a crowd](where-the-time-goes.md), that is too little for a change to the rule that every saved write rests on.
