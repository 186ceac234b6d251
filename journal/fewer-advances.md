# Fewer advances on a full host

## The problem

With 2,000 checkouts on one 32-core host, a crowd of writers filled the cores. [Cheaper polls](cost-of-a-wake.md) had not helped, and
the fleet still spent 4 ms for each advance of a checkout.

Figures are from a **scale model** unless they say otherwise: 250 checkouts on four cores of a busy virtual machine, on Python 3.11, all near.
The combiner counts each writer as eight. One writer in thirteen commits 276 records, so that rounds have their full size. Without those it
made 360 commits a second, and with them 250 to 330, or an eighth of the real figure. Runs differ by a tenth.

## The account

In `sustained`, the test store used 0.5 of the cores, the combiner and its deputy 0.3, and the other members 2.7. The rest was idle, between
rounds. `perf` put 71 to 74% in the interpreter and 16% in the kernel. No advance crosses a thread, and collection of garbage took 1%.

| The other members' work | Share |
|---|---|
| Reading the news, checking and appending rounds, and planning polls | 17% |
| Their own polls | 14% |
| Reads, of which 14.5 points are finding keys in the tail | 19% |
| `follow` | 4% |
| The writer's loop, and its posts | 20% |
| `commit`, above that loop | 12% |
| The event loop, with its context switches | 5% |
| The benchmark's own code | About 3% |
| The rest | 6% |

| One wake, with small rounds | Distinct Python functions | Calls | System calls |
|---|---|---|---|
| A watcher takes a neighbour's news, and reads a key | 210 | 510 | 38 |
| The same, while its write waits | 300 | 690 | 36 |
| The same, with a verdict and the next commit | 570 | 1,580 | 77 |
| A laptop sends a poll; takes its reply | 135; 290 | 210; 620 | 12; 23 |

The first row cost 1.0 ms, so a function costs nearly 5 µs the first time that a wake runs it. The machine has no hardware counters, and
we infer cold caches from the floor below. Moving 8 MB of each heap to huge pages changed nothing: 1.60 ms an advance against 1.62.

| The floor, µs | One busy process | 250 in turn |
|---|---|---|
| A pipe wakes an asyncio task | 11 | 75 |
| It also reads, hashes, appends and decodes a round of 3 changes | 33 | 128 |
| Or of 500 | 71 | 208 |

So an advance is about eight times its floor, and no step holds much of that. **The combiner pays for it:** it waited for a core for 5.8 s
of 11, ran for 1.6, and made 6 rounds a second where 14 are possible. Whatever the followers save goes to it.

## What was tried

| Change | By itself |
|---|---|
| Fixed delays: watchers advance every 0.5 s, and writers look 0.08 s later | 389 and 349 commits a second, against 318 and 310 |
| Only the later looks, with watchers at 0.25 s | 337 and 343 |
| Only watchers at 0.25 s, or 0.5 s while they await a verdict | 316 and 306: nothing |
| A Bloom filter in each large round | Reads of cold keys fell from 6% of members' CPU to under 2.5% |
| The first lookup in a large round decodes its keys, but only one value | Decoding and searching fell from 5.4% to 3.5% |
| The news is read and written in part, and most watchers of a large machine seldom check the rota or count their neighbours | Timed together, at 2 commits a second: 1.35 ms an advance against 1.57, in a quarter fewer wakes |
| A carrier gathers for up to 40 ms longer | 373 and 339 against 359 and 364: no gain that the model can show |

Fixed delays would slow an idle host, so they follow Linux's count of the thread's waits for a core. A timer's lateness would also count a
program's own busy loop. With all the changes, the model made 372 to 386 a second, against 295 and 306.

The filter has five bits a key. It adds 1.3 bytes to a burst's commit of 60, so a full far link carries 2% fewer. Marks would have added 6.

**Who puts a wake off** was a real choice, and both were built:

| | Commits a second | Followers' CPU for each, ms | Visible p99, s |
|---|---|---|---|
| Each listener, by its own timer ([patch](listeners-put-off-news.patch), to 46d698c) | 369, 396, 364 | 7.1, 6.6, 7.8 | 1.26, 0.96, 1.04 |
| **Whoever writes the news** | 379, 386, 372 | 6.7, 6.6, 7.2 | 1.21, 1.27, 1.23 |

A listener makes fewer advances, but must wake in order to decide not to. The second way costs a little less and is simpler. Its tail was worse in two
runs of three, and the first was not run at full size.

| Not built | Why |
|---|---|
| Checking and indexing a round once for a machine | Checking is 1.3%, and an index would not reach laptops, which spend 30% of the total. The filter reaches all. |
| Appending lazily | At most 6.5%, and a verdict's round must be appended anyway |
| Taking news in the FIFO's callback | It would leave out a turn of the loop, but hardly a function |

## A half-idle host

Watchers that are woken together wait for one another, so the delays also begin on a host with many checkouts for each core, and time to spare.
A crowd loses nothing by that: 57 checkouts made 127 and 131 commits a second, against 128 and 131. **An everyday peak does.** These runs had
10 s at 50 commits a second, with each writer counted once.

| Visible p99, s | 57 checkouts, using 1.7 of four cores | 250, using 3.3 |
|---|---|---|
| **No delay** | 0.40, 0.45, 0.42 | 0.90, 0.54, 0.91 |
| 80 times the wait beyond 1 ms | 0.52, 0.49, 0.50 | 0.74, 0.67, 0.98 |
| 30 times the wait beyond 10 ms | 0.50, 0.48, 0.45 | 1.22, 0.79, 1.93 |

On the full host the second row saved 15% of the CPU, and its saved p99 was 0.49, 0.44 and 0.88 s against 0.97, 0.51 and 0.91.
At full size the two were alike, each in turn with 0.2.3 and not with the other: visible p99 was 0.617, 0.590 and 0.582 s with the delay, and
0.585, 0.605 and 0.833 s without. Other tenants took CPU in that last run.

So only a burst, of 150 writers or more, is now spaced. A calm log cannot fill a real machine, whose waits are for other programs. The
other rule is kept as [a patch](spacing-a-calm-log.patch).

It also failed a test once, on Ceph, in which a reopened checkout with the default staleness showed 118 of 120 commits. That did not recur in 25 runs.
With the delay forced, 22 of 50 runs on MinIO and the test store were behind likewise, and each showed all 120 after `sync`. The test now makes a current read.

## At full size

Two thousand checkouts on 32 quiet cores, all near. Each cell gives its runs in order.

| | Before (8c52b08) | After (46d698c) | Target |
|---|---|---|---|
| `sustained --seconds 15`: commits a second | 1,751, 2,179, 2,174 | **2,591, 2,835, 2,848** | 2,700 |
| Members' CPU for each commit, ms | 16.2, 11.7, 12.0 | 8.8, 8.3, 8.6 | |
| Visible p99, s | 1.44, 1.35, 1.43 | 1.56, 1.20, 1.22 | |
| `burst`: all saved, s | 6.50, 4.82, 4.44 | **3.89, 4.39, 4.12** | 3, with a floor of 2.4 |
| Visible p99, s | 3.10, 2.14, 2.01 | 1.67, 1.86, 1.81 | 1.0 |

In `sustained` the combiner now runs for 7.3 s of 16, and still waits for a core for 5.

## What is left

**A burst's first second.** In virtual time, where CPU is free, 1,400 writers are announced as a crowd after 0.37 s, and no write waits over 0.64 s.
In the model that takes 0.8 to 1.4 s. Until then each writer rings, posts again and looks often. It also runs the write path for the first time, which
brings its cost to about 17 ms. The profile of that second is flat too.

| At full size, on 752c09a | All saved, s | Visible p99, s |
|---|---|---|
| As it is | 4.17, 4.48, 4.42 | 1.63, 2.02, 2.17 |
| A new combiner has 2 reads of the bell and 4 of posts under way, not 10 and 16 | 5.05, 4.31, 3.95 | 2.52, 1.64, 1.52 |
| Until `head` counts three writers, a timer's lateness weighs eight times as much ([patch](uncounted-crowds.patch)) | 3.94, 3.97, 4.53 | 1.49, 1.42, 1.92 |
| Both | 3.94, 3.90, 4.12 | 1.56, 1.46, 1.81 |

Neither is in. Both also act on a calm log, where they were not timed, and the patch delays a lone post that a round has missed.
In the model, a starved combiner that kept its role for 2 s, not 0.5, gained nothing.

**A laptop** is unchanged, at about 0.5% of a core against a target of 0.3%. Its polls' floor is 0.17%. **A machine of twenty** spends a seventh less on an
everyday commit, and is still ten times over its floor. Both would need a second, shorter path from the socket to a read, with its own copy of each check.
