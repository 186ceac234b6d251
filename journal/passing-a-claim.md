# Passing a claim

## The problem

A checkout *claims* a round when it shows it or calls a write in it saved. If the bucket is put back, that round may be lost, and the checkout must then raise `Diverged`.
It can do so only until its copy passes the round, since the evidence goes with the old files.

Claims lie in three files: the copy's state, the thin rounds, and the name of the owed round. Any process may change any of them, and may be stopped at any line, so there is no lock.
Four fixes had each added a check before some step: [twin-03](bugs/twin-03-late-answer-is-believed.md), [walnut-01](bugs/walnut-01-answer-during-a-restore.md), [walnut-03](bugs/walnut-03-thin-rounds-during-a-restore.md)
and the first part of [hemlock-01](bugs/hemlock-01-rounds-gained-during-a-restore.md). Each left the gap between its check and the step.

## Options

Only the last was built here, so the others have no figures.

| Option | Why not |
|---|---|
| A lock around checks and switch | A stopped process would block the rest. |
| Every claim also swaps the state, so that a racing move fails | It costs followers nothing, but takes room. A write that was saved as the disk filled would end as `OutcomeUnknown`. Each narrow poll would append twice. |
| Keep the evidence after the move, and have readers prove it | The owed round would need a second state, which each reader and each later write must respect. Thin rounds would be noticed, but no longer kept. |
| Guard only the switch | It is free, but an append has the same gap. |
| **A move first notes where it is going** | Chosen. It costs a rename for each append. |

## The rule

The mover renames `passing/ROUND`, and then reads the claims. A claimant notes its round, and then reads `passing`. So at least one sees the other.
A restore that finds a claim that it has not proved goes back to the bucket, proves it, and switches again. An append compares the claim with the rounds in its hand.

Thin rounds show as soon as they are stored, so their writer cannot look afterwards. It looks first, and the mover adds an empty entry to their file, which fails any append that was prepared earlier.

The note never goes down, so a mover that dies leaves nothing to clean up. Answers and thin rounds from before it are not believed, and the log gives those verdicts.

## Wrong guesses

- A round alone seemed enough for the note. But a writer whose own append fails has then set out to pass its own round. So the note has the chain too, until two movers disagree on it.
- Noting before the check for room would let a neighbour's hopeless appends, on a full disk, refuse every answer. So an append sets out only once there is room.
- The hole seemed to need a restore. A plain replay beside a stopped writer [showed it too](bugs/latch-01-own-round-passed-by-a-neighbour.md).

## The cost

This is the median CPU time of a call, on ext4 and a very busy host, with the virtual bucket, so it includes no HTTP. In each of three runs, 2,000 calls took the step or skipped it at random.

| Call | Without | With |
|---|---|---|
| A poll that brings one round | 860, 904, 930 µs | 912, 959, 986 µs |
| A lone put | 2,741, 2,897, 2,970 µs | 2,757, 3,013, 3,037 µs |

We had guessed 18 µs, from a loop of renames. It is about 55. Five alternate runs of the whole old and new code differed by 17 to 257 µs for a poll, with a median of 59.
A poll that brings nothing pays nothing, and no request is added. A checkout that was once narrow also adds the empty entry whenever its copy moves, which was not measured.

## What it leaves

A tester, a model, found three more holes by reading, all now closed: a later write [replaced an owed round](bugs/hasp-01-later-write-hides-an-owed-round.md) that thin rounds had passed,
and neither [a repair](bugs/hasp-02-rounds-gained-during-a-repair.md) nor [a recovery](bugs/hasp-03-rounds-gained-during-a-recovery.md) proved what a neighbour showed meanwhile.
A repair cannot swap a state that it cannot read, so [an instant is left](bugs/hasp-04-append-as-a-repair-switches.md) there.

## On real processes

The same tester ran three or four checkouts of four processes each: full, on demand and narrow. Processes stopped themselves at random lines of an append, a switch or an answer, and were then woken or killed.
Each scan had to hold every record that its checkout had shown or saved. All runs but one had shrunken sizes and intervals. The scripts are not in the repository.

| Runs | What happened | Result |
|---|---|---|
| No rollback, on the test store and MinIO | 1,743 pauses, 547 kills, 9 full disks, damage 14 times, and `passing` set too high 3 times. Narrow checkouts met 10 recoveries, 10 moves and 10 erasures, some with a mirror. | 36,324 scans and 13,943 saved writes, with no wrong answer, `Diverged` or hang |
| One process left stopped for 12 s, 30 times | It was somewhere in those steps. | No call of a neighbour failed, or took over 0.6 s. Narrow ones stayed narrow. |
| 39 rollbacks, with stops at random | Of 145 checkouts that met one, 99 diverged. | No wrong answer, but 13 such rollbacks did not show hemlock-01 in the code before this rule either. |
| 29 aimed rollbacks | One process was stopped with an old reply, and woke while another was stopped in its switch, if that restored. | No wrong answer in 108 checkouts. The code before this rule gave them in 4 of 32. |

Checkouts of 0.4.0, and ones that two users share, worked by the command. A disk was not made read-only under running processes, since it cannot be remounted then. The holes above were shown only in virtual time.
