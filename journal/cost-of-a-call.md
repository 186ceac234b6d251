# What a call holds, and what it costs

## The problem

After [one line of writes](one-line-of-writes.md), a commit's terms were spread over `OpenCommit`, `Sender` and `Claim`, and a numbered history said who was sending it.
A write that had waited for earlier ones was given half of its timeout again ([sallow-01](bugs/sallow-01-settling-overruns-the-timeout.md)).
And a commit among 64 tasks had come to cost 0.80 ms of CPU, where 0.3.0 took 0.53. The aim was 0.45 ms, and it was missed.

## One object for a commit

`OpenCommit` holds the request, the fences, the timeout, the handle and the latest write. Its `Place` has the order and the lineage.
A later write that takes it over sends a copy. Each has one ending, which is set atomically: an outcome, or the copy that replaced it.

`Call` and `Place` stay apart from it, since a call may make no commit or many, and holds its place while it plans. `CallLineage` stays because a command's calls share one.
Four loops may still send a put again: after an outage under a job's lease, a take-over, a change of lineage, and a change of route.
Each has its own proof that the last try is dead. By reading, one loop would need all four proofs and a state to choose among them, so it was not tried.

## The timeout

The waits for the line and for abandoned writes now use up the write's own time. It starts again only if the line or a transfer moved meanwhile, or the process was paused.
A write that has no more left than the time for its withdrawal is not sent, since it would be likely to end unknown.
With a timeout of 10 s and 6 to 9 s of settling, a put in an outage took 11 to 14 s, and now takes at most 10.

This is still not one deadline for a whole call. Finding the lineage, waiting for a stopped loop, catching up for a large write, and each new try have a timeout of their own.

## What each change gains

Each row adds one change to the row above, so its gain is the difference. *Calls* are by `cProfile` for a put among 64 tasks on the virtual bucket, with built-in functions
counted and the lab's left out. The 992 of the earlier entry came from another script. *CPU* is for 64 tasks on the test store with no latency: the median and range of five
runs in turn, each giving its best of seven bursts. The host had a load of about 35 on 32 cores, so only the shared look and the total stand out from the noise.

| Change | Calls | CPU, µs |
|---|---|---|
| Before | 844 | 351 (321 to 428) |
| One object for a commit | 821 | 365 (321 to 398) |
| The wait's time is counted only if there is a wait | 810 | 344 (305 to 400) |
| Gathered writes share one look for abandoned writes, which lists three folders | 773 | 305 (291 to 331) |
| They share one check that the checkout may write | 730 | 295 (286 to 345) |
| No blocks for a clock or a shared timeout that it lacks, and its size is measured less often | 689 | 293 (267 to 333) |

Sharing rests on one rule: a check that began after a write's call serves it as well as its own would. A write that this process abandons ends a shared look, since a cancelled task
may note its write some turns after the next call has begun.

`bucketlog-lab bench tasks --seconds 5` was run in six pairs, side by side. A commit took 3 to 16% less CPU in each pair. The medians were 0.72 ms before (0.52 to 0.95) and 0.64 after (0.47 to 0.83).
The rate hardly changed: medians of 338 and 346 commits a second, and the new code had the lower rate in two pairs.

`tests/writer/test_cost_of_a_put.py` counts only the product's own functions, without comprehensions or the look for leases, so that it gives 309 on each of Python 3.11 to 3.14.

## What is left, and wrong guesses

- The blocks and layers of coroutines looked like the cost. The last row took away 41 calls for no gain that could be measured. System calls mattered more.
- A sampled profile is now flat. Making and reading the round takes 24%, building the request 7%, looking for the leases of ancestors 7%, and noting the call's lineage 6%.
  The last two must read the disk as the call begins, so they cannot use a later check.
- Each write waits six turns of the loop, for cancellations to arrive. Cutting that to two, as a bound on what sharing the wait could give, left 661 calls and 285 µs (276 to 309).
  That is within the noise, so it was not built.
- The benchmark's commit costs about twice the table's. It has 100,000 records, notes each write, and sleeps between rounds. Which of those matters was not measured.
