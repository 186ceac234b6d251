# Large commits

The code is `protocol/forejudge.py`, and `packing.py`, `preparations.py` and `turns.py` in `writer/`.

## The problem

The digest needs the old record of every key that a commit writes. Above 2,000 keys that is too slow for a shared round, so the
writer judged the commit itself, and then had to make the round, since only it held the result. A far writer's turn stops the log
for about a second. Twelve such writers kept one another waiting for up to 29 s ([strict-01](bugs/strict-01-many-far-large-writers.md)),
and every small write waited for whichever turn was under way.

## The options

Only the last was built.

| Option | Why or why not |
|---|---|
| Raise the limit to 10,000 keys | It moves the cliff, and everyone's round waits for the reads. |
| The combiner judges ahead, in a thread | No format change. But the reads of the whole fleet's batches fall on the process whose CPU is scarcest, and its successor repeats them. |
| Post two sums, and refuse the commit if any of its keys has changed | The writer would post again with those keys left open. Beside writers that touch its keys at random, each try meets a new one. |
| **Post each old record's term in the digest too** | The combiner takes a changed key's term out of the sum, and judges that key like any other. Nothing is sent twice. It costs 16 bytes for each record that is replaced, which only the combiner downloads, and almost nothing for a new key. |

## Why the digest is exact

The combiner follows the chain from the position of the findings to the head that it replaces, and collects every changed key that
the commit reads or writes, or that lies in its ranges or under its prefixes. It uses no filter or outline. The judge adds the keys of
its own round so far, and shows the commit's results to those after it. A reset, a broken chain or missing history sends the commit back.
The writer checks its copy's digest first, as the maker of a round does.

A property test compares rounds of up to three such commits with the plain judge. The simulation catches four planted bugs: earlier
rounds overlooked, its own round overlooked, its results hidden from the rest of the round, and a stale count of deleted records.

That count was kept by the writer, which had to carry its judgement through every path by which an unknown write is settled. The
round's note now states it.

## What still takes a turn

- A commit of over 100,000 keys or 16 MiB, which the combiner would have to decode, or of over 20,000 keys from a near writer.
  Those limits were not tuned.
- One with over about 20,000 changed keys, or that was judged over 1,024 rounds ago.
- One that only commands hear of. They end before they could fetch it, so such a round names its writer as the guest.

*Wrong guess:* that a round could take 100,000 keys of such commits. Every writer must take them all in before its next write, and the
test of a round's size failed. They now get half of the round's budget of reads, as other costly writes do.

## What it gains and costs

Sixteen simulated writers 200 ms away each commit 2,500 keys at once, beside three near writers of small commits. Virtual time leaves
out judging. Over three seeds, the slowest large commit fell from 15.4-15.6 s to 1.7-1.8 s, and the slowest small one from 1.05-1.11 s
to 0.26-0.30 s.

One near writer gains nothing. These are three alternating runs of `bench big-commit --writers 8 --all-near`, on four cores of a busy
machine, in seconds: the median, with the range.

| Keys | | Alone | Beside others | The others' p99 |
|---|---|---|---|---|
| 10,000 | Before | 0.32 (0.22-0.38) | 0.54 (0.48-0.54) | 0.33 (0.33-0.43) |
| | Posted | 0.27 (0.24-0.29) | 0.58 (0.53-0.69) | 0.35 (0.34-0.36) |
| 50,000 | Before | 0.65 (0.65-0.76) | 0.96 (0.84-1.11) | 0.36 (0.30-0.37) |
| | Posted | 0.57 (0.52-0.82) | 1.39 (1.28-1.51) | 0.50 (0.45-0.52) |
| 200,000 | Before | 2.4 (2.2-6.0) | 3.0 (2.9-3.3) | 0.49 (0.46-0.64) |
| | Now, in a turn | 2.4 (2.0-2.5) | 3.7 (3.2-3.7) | 0.50 (0.48-0.77) |

*Wrong guess:* that posting is always better. At 50,000 keys it was worse for everyone, so a near writer now posts only up to 20,000.
The slower 200,000 beside others was not traced. Making its judgement takes less CPU than before: 0.13 s against 0.29 s for new keys.

## Long turns

A turn is sized by its guest's last round, so one pause made the next turn 20 s long ([large-01](bugs/large-01-dead-guest.md)).

| Option | Why or why not |
|---|---|
| A short turn that the combiner extends in `head` | Any new `head` defeats the guest's swap. |
| Renew by ringing | Waiting writers overwrite the bell, and only the combiner reads it. |
| A short turn in `head`, extended for as long as the guest renews | A swap that hangs would hold everyone until its timeout, and a new command would take the turn for lapsed. |
| **The old length in `head`, cut short when renewals stop** | Never longer than before. A turn of up to 3.5 s costs no request. |

In the simulation the others now wait under 6 s after the kill, where they waited 20 s. A turn for which no renewal was
ever read runs its full time, since `recover` and `upgrade` make none.
