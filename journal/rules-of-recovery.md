# The rules of recovery

## The problem

Release 0.4.0 had six open ways in which `recover` lost a write or closed the wrong place. Each had been patched once or twice, and each patch left a
smaller bug, because the code guessed: by records whether one state came from another, by the anchor whether another recovery had won, and by
a chain of departures whether a live place was the store's. Each guess is now a rule, and where the rule cannot be met, `recover` refuses.

## A gap is crossed only on proof

The proofs are the chain, the trail, a fork, and a recovery's `origin`. The comparison of records is deleted. It showed nothing of a key that
had been written again ([larch-05](bugs/larch-05-leap-to-a-rivals-rewind.md), [rowan-03](bugs/rowan-03-leap-past-a-short-trail.md)).

What the bucket holds is cleared in the same way. A round or a snapshot with a lower number than the checkout's used to pass for an ancestor unless it was
dated later. Now the log, the trail or the checkout's footprints must lead from it. No date spares an object from being read ([ahead-03](bugs/ahead-03-date-hides-a-rival.md)).
Reading them all took 1,515 GETs after 600 rounds, so a spare is passed over if its ETag shows it to hold a round that has been read, which takes under 300.

| Question | Answer |
|---|---|
| What does a checkout that is only old do? | `--set-aside` starts from the bucket's later snapshot, and keeps the copy in `.bucketlog/kept/`. A plan shows that as an effect. |
| Why not start from an empty copy? | A copy never goes back, and a recovery that then failed would leave a checkout that shows an empty store. So with no later snapshot, the option does nothing. |
| What of the commits that an earlier recovery discarded? | It lists them in its `opened`, and only those are passed over. We first passed over whatever was stored before that recovery's objects. Six tests then lost a write behind a killed recovery, and once that was mended, a chain of disasters lost ten: a reader had stored a spare in the recovery's lineage after a rollback. |
| May a gap be crossed at a live place? | Yes, now that it takes proof. That closed [cedar-01](bugs/cedar-01-needless-discard-after-a-missed-recovery.md). Going to a live `head` was tried too, and lost saved writes in a test and in the simulation, since it may end in a rival round. |
| Is going to a copy's `head` still needed? | No test failed without it, since its segments, snapshots and index give the same proofs. It is deleted. |

The cost is more refusals. An old checkout needs `--set-aside` once a segment or the trail is lost, and `--discard` too if there is a second gap. The snapshot
of an unfinished recovery from another history now always needs `--discard`: it holds writes that the store lacks.

## A recovery counts once it owns its number

A swap that is held up cannot tell that another recovery landed and `head` was lost again ([mend-01](bugs/mend-01-late-swap-of-a-killed-recovery.md)).

| Option | Verdict |
|---|---|
| Look for another's end mark, or an anchor that has moved | 0.4.0 did. Neither shows anything if the forks differ and the anchor is lost, and readers did not look. |
| Store a notice first, and swap by its ETag | A trial closed both known tests. But MinIO lets `If-Match` create a missing key, so the write was still lost there. |
| Claim the number before the swap | Not built. A recovery that then never lands has it, the winner takes the next, and the loser could be told only by the absence of that. |
| **Find the first free number before reading `head`, and claim it after the swap and the end mark** | Chosen. Two recoveries that race have the same number. |

The number belongs to the place, and not to the lineage, since two checkouts may know different recoveries. A recovery that goes elsewhere claims the number of each place that it closes.
A reader pays one GET of `opened` when it first meets a recovery's round. If the recovery was killed, the reader finishes it, and one that may not write waits for one that may.
Older releases' recoveries have no number, and count as they did.

## A checkout that is ahead of the spares

The end mark stops only a successor of the checkout's last round ([ahead-01](bugs/ahead-01-rival-of-a-round-without-a-spare.md)). Claiming that round's spare stops its rival.
After a rollback the earlier names are free too, and there may be thousands, so the anchor is raised in their stead. One more listing then finds a rival that came first.
All 48 cases of the test fail on 0.4.0.

An end mark in place of the spare would hold no values, but would stop a healthy store whose `head` only seemed to be missing. So only a closed place gets one.
The cost is that a recovery which fails after this point stops a store that was rolled back, at its next write.

That left a write after a rival round which holds no commit, or which the user had agreed to discard ([ahead-02](bugs/ahead-02-write-after-a-rival-round.md)). So each round that a recovery meets and does not keep gets an end mark too,
and the last listing is always made. An older format's spares cannot be claimed, so there it lists once more while its notice stands in `head`.

`--discard` needs none of this, since it agrees to the loss of any commit that cannot be kept.

## The last listing follows the swap

No mark can stop a write on a `head` of which the survey saw no trace ([ahead-04](bugs/ahead-04-unknown-head-during-the-swap.md)). But every saved write has a spare, stored within 2 s of a sight of its round in `head`,
or before another. So a listing that begins 2.5 s after the swap shows each write that came before it.

| Option | Verdict |
|---|---|
| Store a notice in `head`, and raise the anchor above every round | Not built. Whatever puts `head` back may put the anchor back too. And a recovery that loses a race could stop the winner's store. |
| List after the swap, in the recovery alone | If it is killed, a reader would finish it unchecked. |
| Let no reader finish a recovery | Then a killed one stops the store until a person comes. |
| **Put a digest of the last listing's segments in the lineage, and let nobody claim its number until a later listing has the same** | Chosen. Any difference stops the store, and the recovery's second attempt sorts it out. |

Whoever finds a difference looks for the claim once more, since a recovery that counts adds segments. Others first wait 2.5 s for each 2,000 segments, or a whole fleet would list beside the recovery.

## What reading every object costs

In virtual time, with 25 ms added to a GET and 160 ms to a page of a listing, after 30,000 rounds whose spares had not been collected (13 MB):

| | GETs | Pages | Seconds | CPU seconds, with the simulated bucket's |
|---|---|---|---|---|
| ETags are MD5s | 226 | 271 | 52 | 2.8 |
| They are not, as under KMS | 30,220 | 271 | 183 | 17.7 |
| With the known rounds joined in one stretch, so that no search passes one for each segment | 30,220 | 271 | 183 | 7.5 |
| With 48 small objects read at once too, in place of 8 | 30,220 | 271 | 74 | 7.0 |

Collections bound the spares, and so the listings. The rest grows with the log that is kept, which is downloaded once. We found no way to skip a segment on proof: only its bytes show its chain.

## Numbers come from the date

A recovery's commit follows 10¹² plus 100,000 for each second since 2026. The 10¹² puts it above what older releases gave, up to their thousandth recovery. Without the jump of a billion for each
recovery, the date orders them all, where before a checkout had to wait three hours for each that it had missed ([recover-22](bugs/recover-22-numbers-of-a-lost-recovery.md)).
The jump remains for a date that is not ahead of every known commit. A date can be wrong, so `sync --to` needs the lineage in a recovered store.

## A former place is closed only up to the round at which it was left

A rollback gives a place no later round than it had, while a store that moves back, and a rehearsal, start above it ([larch-03](bugs/larch-03-sleepers-rehearsal-closes-the-original.md)).
So one comparison replaces the search of its log and trail, and of the chain of departures. A place that was rolled back and has since been written past that round is no longer closed: nothing tells it from the others.

## What it did to the code

A recovery now reads (`survey.py`), works out what to commit (`plan.py`), and then writes (`recovery.py`, `late_writes.py`, `head_swap.py`). The survey still advances the local copy as it reads,
which is why a dry run works on a clone. We expected less code, and were wrong: the claims, `--set-aside`, the check for rivals and the new files' imports add about 200 lines more than the guesses had.
