# Confirming a round once for each machine

## The problem

Since 0.4.0 a write is saved only once its round's spare and the anchor have been read. A crowd's rate fell by more than half.
In a simulated crowd at the bucket's limits, those checks and what their failures set off were 36,500 requests in about nine seconds, beside 28,000 reads of `head`.

Each waiting writer checked for itself, which passed the read limit. A writer whose read was then refused listed the spare, and
stored it again. After three refused reads of the anchor it searched the segments. So a refusal was answered with more load.

## The change

1. **A writer says in the machine's cache that it is checking a round, and then that the round is confirmed.** The others wait for up to
   0.3 s, and are woken. Only the result of a whole check is shared, so the check's own time limits are still one process's.
2. **A 503 is waited out,** four times, before the writer suspects the object.
3. **A check ends when a round that follows it is seen,** which is proof too.

These are the product's code in virtual time, where CPU is free: 2,000 checkouts, all near, of which 1,400 write for 5 s. Each is one run, with one seed.
The second run had no limit on the 503s that are waited out. The three changes were not measured apart.

| | Before | After |
|---|---|---|
| Commits a second | 1,318 | 3,648 |
| Saved p50; p99, s | 0.61; 3.6 | 0.38; 0.65 |
| Visible p99, s | 1.45 | 0.71 |
| Rounds a second | 3.5 | 7.0 |
| Listings of spares and of lineages | 11,381 | Under 20 |
| PUTs of spares | 2,716 | 67 |
| GETs a second | 6,344 | 5,542 |

**Real processes gained far less.** On one host of 32 cores, `sustained` went from 1,066 commits a second (1,009 to 1,075) to 1,327 (1,177 to 1,564), with the rest of
format 4's changes. A burst gained nothing. The guess was about 2,600.

## What was wrong at first

- **"A 503 says nothing about the object."** The first version waited them out for as long as the write had. But MinIO answers 503 for an object that has rotted,
  and a rotted spare must not stop the log. Hence the limit of four.
- **"A higher round is a successor."** After a wait, that round may be a recovery's. The successor must name the round's chain.

The new timing also showed an older fault. Writers that had left their posts with a stopped carrier replaced its FIFO only while the crowd was still large,
and their own wait could shrink it. So each commit went on waiting 0.8 s. A second post now always replaces it.

## What still binds

Reads are still at the limit of 5,500 a second, and 2,300 of them are checks. Three writers in ten are alone on their machines, and share nothing. [Asking ahead](asking-ahead.md) goes on from here.
