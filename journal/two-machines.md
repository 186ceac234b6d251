# Two state machines, and one way to write

## The problem

At c3467f6 the writer's choices were spread over a poster, a bell, an inbox and a loop, each with its own timers, and
polls were sent from several places. No test could say "given this, it does that", except by running a fleet. Three modes
(nobody, standing by, named) also let near writers swap past a standing combiner, so it had to read `head` before each
round. On twenty machines, 179 swaps in five minutes lost a race, and a far writer waited 0.68 s at p50 and 1.76 s at p99.

## The choice: all post while a combiner stands

| Twenty machines, `everyday`, one run each | Near writers go past (c3467f6) | All post |
|---|---|---|
| A quiet write in the cloud, p50 / p99 | 0.148 / 0.506 s | 0.170 / 0.306 s |
| A far write, p50 / p99 | 0.68 / 1.76 s | 0.39 / 0.64 s |
| Swaps that lost | 179 | 3 |

The second column also has [exact polls](exact-polls.md) and warm connections. A near writer pays 20 ms at the median, and
the combiner keeps its ETag, so its chain is "hear, swap". The main job is a p99, so this wins. A writer who is really
alone must not pay for the hop: the combiner retires after eight posts in a row from one writer, or 10 s without any.

The cost is that a dead combiner now stalls near writers too, until one takes over.

## The shape

`writer/policy/machine.py` and `replica/schedule.py` take facts and give actions or a time. Their drivers hold no policy. Each
story in `tests/transcripts` is a text file that a change of timing must rewrite, so the diff shows what it did. Safety is
in neither: it rests on the swap, on `protocol/write_state.py` and on `protocol/head_read.py`.

**The code did not shrink.** We expected it to. `writer/` and `replica/` had 3,955 lines, and have about a fifth more.
The fixes for faults, the round's budget, [sealed names](sealed-names.md) and reading ahead all went there. And liveness
needs rules that the first draft lacked, each found by a test:

| Without this | What happened |
|---|---|
| A racer on a run pauses to read, every 32 rounds | A writer whose posts fail never got in. |
| Each combiner gets a full term before it can be called deaf | A crowd that had waited deposed every successor before it could read. |
| A slow combiner asks for time, even from a small crowd | At first it asked only from 40 writers up. With 35, one round of over a second made all of them claim the role, and it never settled: 15,000 jobs took 56 s, not 17. |
| A ring that only names its post waits for that post | A slow upload of over 32 kB was fetched too early, ten times, and then never. |
| Being outrun while reading counts as a lost race | A far writer read `head` for ever. The first fix compared two readings of the clock for equality, which holds only in virtual time. |

## Where the time goes

A quiet commit is stored about 0.15 s after its call: the ring's PUT, half a gap and a GET of the bell, and the swap. A
laptop sees it up to one poll interval and a trip later. Nine in ten of the sightings past 0.58 s are at laptops. So the
bill sets the figure, at about 15 ms for each $100, and the default budget now spends what exact polls and the census saved.

| Tried in virtual time | p99 |
|---|---|
| As chosen | 0.566 s |
| The bell read no faster in a peak | 0.578 s |
| The bell read twice as often all day | Not run: 6 ms sooner, for $42 that buys 6 ms as polls |

Virtual time was again too kind, by about 0.04 s, since its CPU is free and it has no tunnels. On twenty machines:

| Polls a second allowed | Bill | Visible p99 | Floor at that bill |
|---|---|---|---|
| 1,850, of which the census gave out less | $2,551 | 0.634 s | 0.587 s |
| 1,875, the default | $2,755 and $2,774 | 0.609 and 0.597 s | 0.559 and 0.569 s |
| 1,950 | $2,815 | 0.587 s | 0.563 s |

So the target of 0.58 s for $2,750 is missed by 0.02 to 0.03 s. What is not a poll costs about $380: posts, rings, swaps and
heartbeats $255, listings $65 and the bell $60. A ring without its post would save $55 and some listings, but a lost ring
would then wait for a resend. That has not been tried.

## A run that met the hourly collection

The second run on twenty machines had a p99 of 1.24 s, where the first had 0.63. For 16 s, writes took up to 3 s. We
first blamed a far combiner, and then 2,000 checkouts compacting at once, but no host was busy. The log showed the upkeep
lease, held for just that time. The store had turned an hour old, and collection was deleting the posts of the day's
bursts, 1,000 keys a request. S3 counts each key as a write, so it throttled the posts and the swaps. Deletes now keep to
1,000 keys a second. With all writers posting, an ordinary hour leaves about 12,000 posts, so every hour would have had
such a stall, if a shorter one. Five-minute runs on young stores had never met it. With the pacing, the same seed gave
0.587 s, but the `gc` in that run found only 1,698 objects. [One of 60,000](costs-follow-the-answer.md) later throttled nothing.

The same run had 650 refused PUTs. Every bystander had seen the collection fall due, in a `head` that it never read whole
again, and tested its right to write before looking. It now looks first.
