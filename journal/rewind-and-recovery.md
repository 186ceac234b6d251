# Resets: import, rewind and recover

## The problem

Three operations say "the records are now this snapshot". Building one takes from seconds to minutes, while `head` moves up
to 15 times a second. None may lose a write that it should keep, happen twice, or stop the fleet meanwhile.
`recover` must also work when the one object that orders anything is gone, without being fooled by a 404.

Figures come from `python benchmarks/upkeep.py race` (at 1325c1f; virtual clock, `s3` profile) and `snapshot` (real
processes; that step is only in the history, at dd4a2f5).

## Landing a reset

| Option | Verdict |
|---|---|
| Write the difference as an ordinary commit | Not built. It is as large as the store at worst, and a rewind could not restore versions |
| Stop writers while it builds | Not built. It is an outage of minutes, and needs a lease to end it |
| Rebuild whenever `head` has moved | Not built. It never finishes under load |
| Send it to the combiner as a proposal | Not built. The digest needs old values from the new parts, which only the builder has |
| **Build at one position, carry later changes in the reset's round, and swap `head` directly** | Chosen |

A lost race then costs one GET and the few new changes. The digest is kept up incrementally. An imported record has version 0
until it lands, which is also how a carried change to an imported key is recognised and dropped: the import is the later commit.
A rewind carries only leases and jobs. Past 1 MiB of carried changes it folds them in and uploads the parts that changed, twice
at most; past 64 MiB it gives up with nothing written.

We expected a combiner to starve it, since a combiner swaps again without reading. It does not, because latencies vary widely.
Against 30 writers and 15 rounds a second, 20 rewinds took a median of 2 swaps and 0.5 s, and at most 9 and 1.2 s. A bucket
with very even latency would be less kind. It keeps racing for ten timeouts.

A reset has an id like any write. The rounds that it reads in order to carry them are also where it finds that a doubtful swap
landed. If it must give up while one could still land, it cancels the id through the log first. The simulation found the case that
we missed: a full disk during that step reported "nothing was written" for a rewind that had landed.

## Rewind

It restores old versions along with old values. Renumbering would change every part, and a version still names one value, so
a precondition means what it did. Proposals from the old lineage are refused whatever they expect.

Lineages are listed with the commit that started them and the one that they went back to, so the feed and the log need nothing
else. The feed reports a rewind as one event, not as millions of changes. An import's changes are read from its snapshot.

At 40 million records, a rewind uploaded under 1 MiB. It took 2.3 s when the checkout had the parts, and 4.8 s when it had to
download 791 MiB of them. That second case surprised us: parts are reused by content, and a checkout that holds a million
changes as runs over old parts has the right records but none of the newer snapshot's parts.

## Recover

**A 404 is only a guess, and the write tests it.** Four misses and a listing without `head` lead to an If-None-Match, which a live
head refuses. A damaged head needs four identical reads and a listing that agrees, and is replaced by If-Match. A readable head
is compared with the checkout, and a healthy store is refused.

**It salvages first.** Segments are chained from the checkout's position without the index. A reset's round names its manifest, so
that imports and rewinds can be passed. If the chain is broken by collection, a later snapshot of the same lineage bridges it.
Rounds that existed only in `head`, up to 32 KiB (256 KiB under a combiner), survive only in checkouts. So use the one furthest ahead.

**Numbers skip a billion, and one more for each millisecond since the checkout's last round.** A fixed gap would repeat numbers if a
recovery were itself lost and made again from another checkout. Rounds skip too, which kills old proposals and puts the new
objects above any floor that an old collector may still be using. For the same reason nothing is borrowed.

**Who is refused afterwards.** The fork point catches checkouts that are ahead of the recovery. We first thought that enough. It is
not when a rolled-back bucket has gone on: a checkout at commit 45 of the second history looks merely behind a fork at 50, and would
have been replaced. The lineage now records the rounds that the bucket held and the recovering checkout cannot show to be its own.
A checkout in that range is refused and keeps its files. This errs towards refusing, as a checkout holds only its last rounds.
A refused checkout cannot recover over the recovery.

**What it gives up.** History starts again at the recovery, since segments must be consecutive. The old objects are left for the length
of the history, as they may hold saved writes. If `head` is lost, so is the list of older lineages, and checkouts that slept through
an earlier rewind must be set aside. A recovery that uploads and then finds the head alive leaves objects named far above any
floor, which collection never deletes.

**A damaged `head` is mostly intact.** We first treated it as a lost one. With one bit flipped in its last checksum, a recovery from
a checkout at commit 1 kept one of six commits, and overwrote the only copy of the rest. Each frame has its own hash, so salvage
now tries every offset of a damaged `head` or segment, and applies what chains on from the checkout. Following the size fields
would be quicker, but one bad size would hide all that follows. Rounds beyond a damaged one are reported and not applied, since
their preconditions were judged on records that we lack. The replaced bytes are uploaded first, and stay as long as the other old objects.
