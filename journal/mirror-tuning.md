# Tuning the mirror

## The problem

[The mirror](mirror.md) had only been modelled, and a crowd that used it kept to S3 Standard's limits. Its latency is assumed throughout.
Nothing here ran on separate machines. There were two stand-ins:

- **A scale model:** `everyday --mirror` with 57 real checkouts for 180 s, on four cores of a busy host, at the pace of a larger fleet.
- **Virtual time:** 200 near writers, each counted as seven, with CPU free.

## Everyday

| Visible p99 in the scale model, s; one run each | Floor | Target | Earlier builds | Last build |
|---|---|---|---|---|
| 2,000 checkouts | 0.37 | 0.40 | 0.441 with 100 checkouts; 0.506 | 0.401 |
| The same at `harsh` | 0.42 | | 0.580 | Not run |
| 10,000 | 0.41 | 0.45 | 0.447; 0.488 | 0.450 |
| 10,000, with the zone hanging | | 3 | 3.04 | 2.55 |

The runs that gave 0.441, 0.447 and 0.401 had the cores to themselves. The others ran in pairs. The bills scale to about $1,340 and $4,500,
without heartbeats, so the second will pass its target of $4,500.

| Mean ms in the last run at 2,000 | Until heard | Waiting for a round | Swap | Copy | Poll |
|---|---|---|---|---|---|
| All sightings | 36 | 27 | 70 | 22 | 29 |
| Those around p99 | 71 | 75 | 103 | 24 | 131 |

Most of the slowest have a far writer or reader, and meet two slow swaps in S3 Standard. The mirror can shorten neither.

| What the traces showed | Change | Effect |
|---|---|---|
| The copy waited for its round to be applied | It leaves first | That step went from 7 ms to 1 |
| A process whose neighbour polls took the mirror for silent after a quiet second | It takes the news before it posts | 119 posts to the store became 2 |
| The rule for full hosts slowed one that was a third busy | With a mirror and few writers, it needs a longer wait for a core | The cloud's wait for a poll in a peak went from 220 ms to 39 at p99, but the second run also had more CPU |
| A post's timeout grew with each one that hung, to 5 s | It is fixed | With the zone lost, the slowest write went from 4.6 s to 1.9 |
| At `harsh`, far posts waited 0.4 s for a handshake. Connections took even turns, so they reach 100 requests together | The most used is used first | Not timed |
| A failed poll cost a whole interval | One more try at once | An office laptop's wait in a quiet log went from 323 ms to 210 at p99 |

In a virtual model of 10,000, the return to `head` peaked at 5,300 reads a second for 0.2 s, and then stayed under 3,300. The limit is 5,500.
Spreading the first polls further did not lower the busiest second, and was dropped.

## Crowds

| Virtual time, by seed | Before | After |
|---|---|---|
| The near burst, s | 2.22, 2.13 | 1.95, 2.17 |
| Sustained, commits a second | 5,422, 5,898 | 7,021, 6,601 |
| Saved p99 with the combiner killed, s | 1.02, 0.78 | 0.69, 0.69 |
| The last write's end, when writing stops 2 s after the zone hangs | 1.3 s later | 0.4 s later |

The first two rows come from quicker posts and looks alone. The third is because a combiner nearly always dies with a round that it has not copied.
A checker found that late, which restarted the deputy's wait. Now a look goes to `head` once the log stands still. The last is because a post
that lay unread in the mirror waited 3 s to be sent again.

| Option | Result | Verdict |
|---|---|---|
| No shared posts | 7,410 a second, for the same CPU in the combiner | Not taken: it makes 2.4 times the PUTs, and that CPU binds first |
| Twice the listings | 6,890 a second | Not taken |
| The quicker pace on a full host too | 250 real checkouts on four cores made 227 and 269 a second, against 340 | So such a host keeps the store's pace |

A real combiner spent 133 to 173 µs on a commit at 4,000 a second. So 6,000 needs nearly all of its core, and may be missed.

## A laptop's CPU

On the busy host a bare socket's poll cost 0.44 ms, one through the S3 client 0.76, and the product's 1.1. At two commits a second, 13 polls a
second took 1.9% of a core, and 9 took 1.4%. So the quickest pace is now that of 2,000 checkouts. **The target of 1% is missed** on that host,
where a store with no mirror takes 0.8%.

## Faults under load

`chaos mirror` passed 20 runs of 20 on overloaded cores, and the storm from outside passed three of three. The first catches a planted bug, in
which a 304 from the mirror dates the copy on disk. It missed a weaker one that dates only the process's trust, which the simulation catches.
