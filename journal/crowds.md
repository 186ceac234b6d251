# A crowd's first second, and overload

## The problem

A near burst of 5,000 commits took 3.2 to 3.8 s on twenty machines, and now and then 5 s with thousands of requests
throttled. Offered 10,000 commits a second for 8 s, the fleet saved **361 a second** in that time. The same code in virtual
time did the burst in 2.3 s, so the protocol was not at fault in the steady state.

We logged each round at the combiner, and each stage of every fourth write. A write's mean in a good burst, in ms:

| Paced | Post sent until the combiner has it | Waits for a round | The round | Until its writer knows | In all | Floor |
|---|---|---|---|---|---|---|
| 10 | 220 | 46 | 100 | 50 | 426 | about 250 |

The last writer starts at 1 s and needs four to six of these, so this cycle is the burst's time.

## The collapse was at the start

Until `head` says that there is a crowd, writers behave as if they were few. Each rings as well as posts, sends again after
0.3 s, retries a 503 at once, and claims the role after 0.5 s. 1,400 of them then ask for several times the bucket's write limit,
and the one swap that would tell them of the crowd is throttled with the rest. One burst made 13,616 PUTs for 5,000 commits.
Whatever delays that swap past about 0.4 s sets this off. We found five causes.

| Cause | Change |
|---|---|
| The last crowd's writers had all exited, and left 400 to 700 kB in `head`. Hundreds of racers read it whole. | The round in which a combiner resigns drops what is sealed. |
| A first listing went back 24 rounds, into the last crowd's posts. A claimant's one short page held only those, so it announced a crowd of 2. | It goes back 5 s at most. A full page counts as a crowd. |
| Writers who had waited through a slow round dropped out of the count: 8, with 1,400 waiting. | Whoever has a proposal waiting counts. |
| The round that announces the crowd took 100 to 230 ms to judge, since it was the first to index the copy's tail. | That round takes one post. |
| In an open loop, each writer posted every new write within 17 ms. | While the log stands still the gap triples with each post. A throttled post rests for 0.15 to 0.9 s. |

Past the start, a combiner with a backlog spent its thread on fetching posts, was late with its round, and was deposed by a
successor that had to fetch them all again. It now stops fetching at 2,000 waiting proposals. And the backlog stays with the
writers: each posts only its oldest `4,000 / crowd` writes, and at least three.

We weighed putting that line where callers already wait for one of 2,000 places. There a timeout starts only when its turn
comes, so a write with a timeout of 1 s could have waited 30 s behind three others. In the writer's own list, timeouts run as
always, and a write that times out unsent costs the bucket nothing.

## Measured

Twenty machines, all near, 40 million records, with each round logged. The changes went in by groups, with one to three runs
each, so **no single change has a figure of its own**. Runs followed one another on one store, which is what left `head` large.

| Code | Burst: all saved, s | Its 503s | Offered 10,000 a second | Closed loop, a second |
|---|---|---|---|---|
| Before | 3.13, on a fresh store | 0 | | 2,953 in its best 5 s |
| With 16 shards, and the line at the writers | 4.98, 4.45 | 10,349, 7,853 | 361 | |
| And a small `head`, a short first listing, and rest after a 503 | 3.27, 4.73, 3.39 | 0, 0, 0 | | |
| And the count, rarer posts, and bounded fetching | 4.10 | 0 | 3,239 | 2,352 over 40 s |
| And the thread's savings below, eight shards, and the small first round (053e949) | 2.95, 3.23, 3.19 | 0, 0, 0 | 3,860 | 3,071 over 20 s, and 3,061 over 120 s |

The second, third and fourth rows had the shared posts of the next section switched on in their `sustained` runs, and in two bursts.

## One post for each machine

A post each cannot pass the bucket's 3,500 writes a second, so we built the other design too (9da267f). A writer in a crowd of 400
keeps a FIFO open for 25 to 55 ms, its neighbours leave their posts in it, and it sends them all as one object. Nothing touches
a disk, and only a process that has already stored a post may use another's.

| `sustained --all-near --seconds 20`, in turn, once each | Commits a second | PUTs | A cloud write, mean | A laptop's |
|---|---|---|---|---|
| **A post each, sealed in its name** | 3,071 | 67,659 | 419 ms | 422 ms |
| One for each machine | 3,225 | 34,343 | 417 ms | 365 ms |

In that run the share of carried posts was fixed at the 55% that earlier runs had measured, so that both could use one store.

It halves the PUTs and gains 5%, which one run cannot tell from noise. A bundle does not fit a name, so it pays the wait and a
GET, about what the pace cost before. With 1,400 writers who each wait for a verdict, 4,500 a second needs a cycle of 0.31 s, and
neither design has that. It also lets one process's death delay its neighbours by seconds. So it is not on main. It is the thing
to bring back if the cycle shortens, or crowds grow past 1,400.

## What is left

- **A host with no spare core.** On one host the combiner waits for a core three quarters of the time, and so does every
  claimant. The crowd is announced after 1 to 3 s, and the burst takes 5 to 8 s. Resigning when starved made no clear difference
  there: 5.4, 5.8 and 8.2 s with it, and 5.4, 6.9 and 8.2 s without. In the one starved run on twenty machines, a claim came first.
- **A combiner's death** costs 0.75 s until a claim, and 0.5 s more while the successor lists and first reads its copy.
- **Looks for a verdict assume that machines share them.** With no sharing, or 10,000 checkouts, they pass the limit on reads,
  and slow down only when a quarter fail.

## What else the combiner's thread did

In 40 s of `sustained` the thread used 30 s, and waited 5 s for a core or the GIL.

| Cost | Share | Change |
|---|---|---|
| Reading the records that are replaced | 31 to 34% | Index pages are kept. A block must still be expanded for each cold key. |
| Listing | 12 to 25% | Eight shards for four, each listed half as often. |
| The garbage collector | 8 to 11% | A higher first threshold while it serves a crowd |
| Outlining merged segments, in another thread | 3 s, with rounds of 0.4 to 0.5 s meanwhile | A crowd's merges are small and have no outline. Later merges add it. |

A host can also starve it. `writer/strain.py` notices when the thread gets under a quarter of a core for half a second, and
the combiner resigns. A successor waits eight times as long, since every host may be as full. The first version gave a
stalled process no credit for the time between stalls, and a test of combiners that stall again and again caught it.

## Wrong guesses

- **Sixteen shards.** A listing fell from 150 to 90 ms, but 240 requests a second took a tenth of the thread, and bursts were no quicker.
- **A quicker parser for listings** took 1.9 µs a key, against 1.8.
- **Two stalls of 0.7 s** looked like takeovers under load. Our own profiler had raised in the driver. They did show what a death costs.
- **Writers sending the hash of each old record** would spare the largest cost above. We rejected it again: one writer's bad copy
  would make every follower take its own for damaged.
