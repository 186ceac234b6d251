# Held recoveries

**Problem.** A recovery's swap is held up. Meanwhile `head` is put back, takes a saved write, and is lost again. The swap names
an absence, so it lands, and the write is left out ([spares-12](bugs/spares-12-write-under-a-held-recovery.md)). A tester, a
model, found it. Of 42 simulated cases of it and its neighbours, 18 of the 24 in a store that waits failed, and all 18 in one
that does not, before its own fix. None does now.

## Options

| Option | Verdict |
|---|---|
| A mark before the swap, as in 0.2.3 | No. A dead recovery's mark stops a sound store (again-22, closer-04), and one that cannot be stored blocks the recovery (coda-01). |
| Such a mark, which a writer may take back | No. The writer would have to make the swap fail, and on MinIO nothing does once `head` is missing again. |
| Such a mark that holds the new `head`, so that a writer finishes the recovery | Not built. It is safe, but a recovery that was given up would still end every lease and the history, at the next write. |
| A notice in `head`, then a look, then a swap on the notice's ETag | **Chosen where the store does not wait.** It is not enough on MinIO, where `If-Match` creates a missing key. |
| The end mark after the swap decides | **Chosen where the store waits.** It needs a spare whose name is known beforehand, which other stores lack. |

One rule for both would be simpler, but each fails where the other is needed.

## The mark decides

The write's spare and the recovery's mark have one name, and only one can be created. So a recovery's round is secured as any
other is: by owning a name. The recovery, or whoever first builds on its round, stores the mark. If a spare is there, it replaces
`head` with a stop notice. Nothing has been built on that round, so no write is lost with it, and no collection has run.
`recover` then starts again by itself, or with `--to` says to run it again.

Two facts are stated, so that a spare which is no news stops nothing.

- Flag 128 on the recovery's round says that the name was free just before the swap. Without it, the recovery had met that
  object, and discarded it or could not read it (closer-01).
- The lineage's `opened` object says that the check is over. A recovery that cannot store its mark waits out the
  [time bound](waiting-for-spares.md#a-time-bound-in-place-of-the-mark), looks, and says that it opened. A later spare was never
  reported, so coda-01 stays fixed. A collection also states openings, and at first did so before the check, which undid it. Now it confirms the round first.

A recovery that closes another place looks there again afterwards, before it opens the new one.

## Writes that took no name

The round that turned the wait off did not wait, so the mark met nothing ([spares-13](bugs/spares-13-writes-that-pass-the-end-mark.md)).
Now a round waits if the store waits before it or after it, as a change of configuration obeys both in joint consensus.

| Option | Verdict |
|---|---|
| Leave flag 64 off that round | No. A recovery *from* that round would trust the mark, which the next round does not meet. The gap only moves. |
| Every recovery stores a notice first | Not built. A store that waits would have both mechanisms. |
| Read the two flags together | **Chosen.** 128 already gave the setting before a round, and 64 the one after it. No bytes change. |

Later writes may exist only in an old version of `head`, under what the failed recovery stored. So the next one reads past a
reservation, a recovery's forwarding address, and an overtaken `head` with its notice. Of 36 simulated cases, 14 lost a write
before, and none does now. Four of the 14 were in a store whose wait was already off.

## Writers that do not check the mark

| Option | Verdict |
|---|---|
| A notice, the mark, and only then the real `head` | No. A recovery that dies between them leaves a mark that stops a sound store, as in again-22. |
| A `head` that 0.2.3 finds damaged | No. Its `recover` would replace it. |
| An index with format number 3 | **Chosen.** Whoever builds a round reads the index, and 0.2.3 stops there and asks for an upgrade. |
| A second swap that takes that number off | No. The next round does so, and is made only after the check. |

The released 0.2.3 was run against the test store, after a recovery that was killed and overtaken. Before the change it saved four writes,
collected the old log and moved the store. Now `put`, `lock`, `gc`, `move`, `join`, `recover` and a database that was already open all stop
with "Upgrade bucketlog", and `head` keeps its bytes. So does a `put` in a checkout that this release has synced. After a second recovery
and one write, 0.2.3 reads the saved write, and writes again.

## Costs

The first write after a recovery makes one more GET. A recovery of a store that does not wait makes one more PUT, and lists the
later spares and old versions again. If it is killed between its two PUTs, `head` is the notice, and `recover` treats that as missing.

## What is left

- **A store that is told not to wait, on a server like MinIO.** The swap lands whatever it names, and the writer touches nothing
  but `head` before it reports. So neither can learn of the other. Only release 0.3.0 still [writes so](bugs/spares-12-write-under-a-held-recovery.md).
- A checkout that reads the overtaken round has diverged, like one that reads a rival round. It refuses to recover without the write.

## What a tester found

The tester was a model. Disaster seeds 72 and 74 failed with "two live stores" on a simulated MinIO, and the witness was wrong. A
late swap had made a rival round, and a writer rightly stopped the store. The witness took the rival for the log, and the stop
notice for a second store. It now leaves a rival out of the log, and fails a seed that builds on one. The operator then recovers
with `--discard`, as the manual says.

Nine older tests had faults that the notice now took in place of the swap. Three now strike at both. The other six need only a
recovery that has uploaded its snapshot and never lands, which they still get.

A recovery after one that was killed kept that one's notice, and reported it as the `head` that it had replaced. It no longer does.
