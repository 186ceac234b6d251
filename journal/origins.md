# Stating where a lineage came from

## The problem

Lineages are recorded in `head`, which is what a recovery lacks. So it told a finished recovery from an unfinished one by
dates and by the jump in round numbers, and three bugs came of that: [vault-05](bugs/vault-05-recovery-has-no-spare.md),
[last-01](bugs/last-01-unfinished-recovery-blocks-a-better-one.md) and
[recover-03](bugs/recover-03-behind-a-collected-rewind.md). The plan was to state those facts in the bucket, and then make
recovery a pure plan over them, in less code.

## The facts

| Object | Written | Says |
|---|---|---|
| `origin` | By a recovery, before its upload | The checkout's position that its snapshot shows |
| `opened` | By a recovery after its swap, and by each collection once there is a second lineage | The index's lineages, and a recovery's first position |

| Option | Verdict |
|---|---|
| Put the recovery's round in `opened`, and replay it | No. It holds lease names and a message, which no erasure would reach. A second recovery only forks from that position. |
| Have the first writer see to `opened` | Not built. It is a request on the write path, and a lineage that has a write also has a spare. |
| Have each rewind write both | No. Its rounds show the fork until a collection drops them, so the collector writes it, for old stores too. |
| Pass over any recovery that has an `origin` and no `opened` | Tried. It closed last-01, and failed the test of an unfinished recovery from *another history*, whose commits it dropped in silence. |
| **Use `origin` to compare the records at the right commit** | Chosen. They had been compared at the snapshot's own number, which has jumped, so they never matched. |

## What generated histories found

A seeded test lets four checkouts write, sync, give up on recoveries and finish them, and loses only `head`. Nothing should
be refused, and nobody should diverge. With the two objects, 34 of 120 seeds still failed. In the four that we traced, a recovery
had taken an unfinished one's snapshot, and so stood in a lineage that never opened. It now restores that snapshot as the
position in its `origin`, and 300 seeds pass. The older test of chained disasters had failed 2 of 250 seeds on last-01, and
now passes 300.

## The pure plan, which was not kept

The facts add about 130 lines, and were kept for the bugs that they close. A plan over them would be shorter only if it could
drop the inference. So before writing it, we took each kind out, and ran the 703 tests of copies and resets other than moves.

| Taken out | Result |
|---|---|
| Four tests of the jump in rounds, for "a recovery began this lineage", and the guess at lineages from objects' names | 11 lines more, and 3 tests fail. |
| The same, with no origins, as in every store of an earlier release | 10 more fail than with the inference. Some no longer refuse where they must. |
| Comparing rounds by their dates | 4 tests fail. |

The first of those is kept as [a patch](origins-in-place-of-inference.patch) to commit 44100b9.

The wrong guess was that most of the inference is about lineages. Much is about a rollback, after which two histories share
one lineage, and no origin can tell them apart. The rest must stay for as long as a bucket can hold an earlier release's
remains. Nor is the evidence all there before the plan: whether a snapshot leads on is learnt by restoring it, and comparing
records. So the split into gathering, planning and executing was not written. It would pay with a format in which each
checkout keeps a mark of every round that it has applied, and in which no lineage lacks an origin.
