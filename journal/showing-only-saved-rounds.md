# Showing only saved rounds

**Problem.** MinIO 2025-01-20 lets `If-Match` create a missing key. So if `head` is deleted, a stale swap can make a second round of
one number. Its maker finds the true round's spare and stops the store, but until then readers showed it
([spares-15](bugs/spares-15-read-shows-a-rival-round.md)). A reader that is one round behind gets the same bytes whether or not there
was a first swap, so no check of `head` alone can tell.

| Option | Verdict |
|---|---|
| List it as an assumption | No, since a fix exists. |
| Refuse only if the spare is seen to be another round's | No. Neither spare may be there yet, and either round can still win. |
| Show the round before, while the spare is missing | No. A 404 is no evidence, and after a false one a current read would lack a saved write. |
| **Wait for the spare, and then store it** | Chosen. |

`Confirmer.before_showing` is asked before a reply is applied. Only the newest round needs it, and a machine's other
processes take the result as news. It waits 0.5 s for the maker. With a writer's 0.1 s, followers stored far makers' spares: 4.6 PUTs a
write in place of 4.4, for four writers 0.2 s away. A writer reads the anchor at the same time, so its verdict takes no more trips than before.

Keys that only read cannot store a spare. If a maker dies between its two PUTs, their current reads fail until any other checkout has read the round.

## Where it does not apply

- **Amazon S3** never accepts both swaps. It is known by the `Server` header of the reply. That was a poor rule for writes, where all
  must agree. Here each reader answers only for itself, and a proxy that hides the name errs on the safe side.
- **A store that does not wait** has passed a test of the server.
- **A recovery's round** has no spare at first, and no other round can have its number.
- **A copy under another URL,** or a store in an old format, takes no swaps from this release.

At an endpoint that the store does not list, a missing spare once passed ([wrong-55](bugs/wrong-55-false-404-shows-a-rival.md)). Now a reader
there stores it too, but never replaces `head`.

## Cost

One simulated writer made 60 commits, two a second, for ten watchers on their own machines, at S3's latency over three seeds.

| Watchers | Visible, median and p99, before | After | Their requests, before | After |
|---|---|---|---|---|
| Near | 0.21 s, 0.45 s | 0.24 s, 0.48 s | 3,729 | 5,444 |
| 0.2 s away | 0.31 s, 0.55 s | 0.54 s, 0.77 s | 3,735 | 5,230 |

The poll budget does not count these GETs.

## What else it changed

Ten racers 1.2 s away at first starved for two minutes in two of ten seeds. Each saw rounds only once they were over 3 s old, took the log for
quiet, and never read the bell. The limit that [grows with latency](bugs/spares-11-far-writers-in-a-store-that-waits.md) ended that.

The second swap wins if its spare is stored first. No copy now holds the first round, so the store simply goes on, and that
round's maker sends its writes again.

## The simulation

A rival arose in 1 of 60 seeds, so the plan's `holds_a_swap` now arranges one. The checker had required a recovery to keep only what the operator's checkout had.
It now requires every saved write, if only `head` was lost and the store waits or is versioned. A recovery that salvages nothing
failed none of 24 seeds before, and fails 19. The same rule catches a rival's write that is called saved under a number past the winner's.
