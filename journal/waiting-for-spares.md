# Waiting for spares

**Problem.** A write was saved by one of two rules: once `head` was swapped, or once its round's spare was stored too.
Each client picked the rule from the `Server` header of its last reply. Testers, who are models, showed what followed.
A collector behind a proxy deleted the only spares (loss-61). Only the swapper checked that the store was still there
(loss-62). And a recovery shut out late spares with an *end mark* before its swap, which could fail to be stored (coda-01)
or outlive an interrupted recovery (again-22, closer-04).

## Where the setting lives

| Option | Verdict |
|---|---|
| A field of `traits` | No. Release 0.2.3 refuses unknown fields there, and a policy may forbid replacing it. Each checkout keeps a note of it, so a change would leave two rules in force for as long as any note lasted. |
| A system record | No. `init` makes no commit, so a new store could not have one. |
| The header and trailer of `head` | No. Release 0.2.3 packs the trailer again to check it, so a new field reads as damage. |
| The index alone | No. A writer that posts reads only the end of `head`, and one that takes a neighbour's news reads none of it. |
| **The index, copied into a flag of each round** | Chosen. |

Whoever builds a round has the whole index, and whoever takes a verdict has the round. So nobody keeps a note, the flag is
under the round's chain, and it costs no request. Its absence means "wait", which is how existing stores open.
Release 0.2.3 ignores the flag, and drops the field when it makes a round, so it can only turn the wait on.

### Why a change is safe

It is an edit of the index, in some round C. A client that has not heard of it cannot swap, and every verdict that it can
read comes with its own rule.

- **Off.** Whoever builds C first confirms the round before it, by that round's flag. At first C itself did not wait, which
  [was a mistake](held-recoveries.md#writes-that-took-no-name).
- **On.** Rounds before C may lack spares, and a recovery cannot pass a gap. So whoever builds on C first stores all the
  unsealed rounds, as after [an older release's round](bugs/spares-08-gap-left-by-an-older-release.md). A recovery that can reach a later round therefore reaches C, and knows to wait. The command makes one more
  round, so all writes after its answer are covered.

## One gate

`replica/confirmation.py` is asked before a round is built on, applied by its maker, answered, or read for a verdict, by
`outcome` too. The check for a deleted prefix moved into it, at the cost of one more GET, beside the spare's, for a writer
that posts to a waiting store. A collector no longer relies on another process to store unsealed rounds again. It does so
itself, before it deletes.

## A time bound in place of the mark

A writer reports a round at once if its spare was confirmed within 2 s of *sending* a request that showed the round in
`head`. Otherwise it reads `head` again, follows any move, and needs the chain to show descent. A recovery lists 2.5 s or
more after it read `head`, and its swap is conditional on what it read.

A request that showed the round was served before the recovery found `head` gone. So a prompt spare is stored before the
listing, and a late one's writer finds `head` gone too. This needs clocks that run at nearly one rate, as leases do. The writer
counts by whichever of its two clocks has moved further, in case it slept.

The recovery skips the wait if the last round that it reached says that the store does not wait. Just before its swap it
still looks for a spare of the next round, without writing. That covers a `head` that a stale swap made again and that was
then lost again, and a spare that the server cannot list. Marks that follow a *finished* move or recovery stay.

A test lands a spare at 60 combinations of time, target and throttling, on the simulated bucket. It fails 15 of them on
0.2.3 and none now. It fails 13 without the writer's second read, and 5 without the recovery's wait. The cost is up to 2.5 s
for a recovery, and a GET after a slow spare.

A first idea was to judge descent by round numbers. A bucket that is put back and written to has higher numbers too.

It was also a mistake to demand the second read before *building* on a round. With 40 writers and 3 s added to every request,
racers were outrun during that read, so none lost a swap, none posted, and no combiner arose: about 140 of 160 writes timed out.
A successor needs only that the spare is stored. Without that read none fails, and the median is 31 to 34 s, where 0.2.3 took
18 to 71 s and failed 57 writes in one of three seeds. These are simulated times.

## The timetable of a store that waits

Its rounds take two PUTs, so writers look later, post again later, and give the combiner longer. And a writer that sees a new
round leaves its spare to the maker for 0.1 s, where each used to store it too. These figures are from the simulated bucket at S3's
latency, over four seeds. Each cell has the median and p99 seconds until saved, and the PUTs for each write.

| | 8 steady writers | 20 now and then, 4 of them far | 60 at once, 10 far |
|---|---|---|---|
| No wait | 0.16, 0.38, 2.4 | 0.15, 0.52, 3.8 | 0.27, 0.98, 1.7 |
| Waiting, by the old timetable | 0.30, 0.68, 3.0 | 0.31, 0.82, 4.1 | 0.40, 1.71, 2.4 |
| With the longer timetable | 0.30, 0.68, 3.0 | 0.31, 0.83, 4.0 | 0.38, 1.70, 2.1 |
| Also leaving the spare to its maker | 0.27, 0.66, 2.4 | 0.27, 0.83, 3.5 | 0.36, 1.67, 1.8 |

So the timetable gains little here. The old one already made no needless takeover in these runs. When 160 simulated tests of
the writer were made to wait, 6 failed before these changes and 4 after. Three of those count requests, rounds or downloads at the pace
of one PUT. The fourth misses a limit of 2 s by 0.1 s.

## Old versions of `head`

Only the newest sound one is read. Older ones add nothing but what was erased or rolled back, and it is passed over too if
the trail shows a collection since. A denial of the listing counts as "none" only if the bucket says that it was never
versioned. A store that waits has a spare of every saved write, so there a failure is only a warning.

## What a tester found

The tester was a model, and its times are simulated. Its bugs are spares-07 to spares-11.

**The look before a recovery's swap can be beaten.** Hold the swap, put `head` back, write, delete `head` again, and release
it: the write was called saved, and is left out. Release 0.2.3's mark stopped that writer. It was first listed as an assumption, and is
now [closed](held-recoveries.md).

**So can the skipped wait,** but only by a write in the very round that turns the wait on. That is before the command answers, so
it has the old setting's promise.

**Slow links.** A spare that is over 2 s old is checked for an erasure, and then its round for descent. Each reads `head`, and they
ran in turn. Now they run together. Each cell is the median number of round trips for a write, 1.2 s from the bucket.

| | 1 writer | 3 writers | 10 writers |
|---|---|---|---|
| No wait | 1.2 | 2.6 | 3.1 |
| 0.2.3 on MinIO | 3.2 | 4.1 | 6.3 |
| Waiting, reads in turn | 4.2 | 8.2 | 8.7 |
| Waiting, reads together | 3.2 | 5.9 | 6.1 |

**The simulation's disaster did not finish** in about a third of its seeds on a server like MinIO, at 0.2.3 too. A swap of the
newest version had made the deleted `head` again, so nothing was lost, and `recover` was right to call the store healthy. The
scenario now knows that.

## What no rule can do

With no wait and no versioning, a write can be lost with `head`. Who won a swap is recorded only there. A second copy that
is sent *after* the swap is missing if its writer dies first, unless the write waits for it. One that is sent *before or
beside* the swap is the same bytes whether its round won or lost, so a recovery would have to keep rounds that lost, whose
writes may have been refused, or drop rounds that won. Making that copy the arbiter instead only moves the single object. So
the guarantees list it as an assumption.
