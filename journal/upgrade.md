# The upgrade to format 2

Format 2 lays `head` out anew, so releases cannot share a store. Frames, segments and snapshots keep their payloads, so
the upgrade is one swap of `head`, and both older releases already stop at an envelope of a later version. What was left
to decide was everything around that swap. The figures are from real processes of c3467f6 and 1325c1f on the test store
with its S3 profile: writers in a tight loop, a `lock`, a runner in a job and a `follow`. Each was run once.

## Winning the swap

| Beside | Near | 0.2 s further away |
|---|---|---|
| 8 or 12 writers of c3467f6 | 1.8 s for the whole command | 4.0 s, with 5 reads of `head` |
| 1 writer of c3467f6 | Got through | 4.0 s, with 5 reads |
| 8 or 12 writers of 1325c1f | 1.5 s | Never, in 32 s |

A far process cannot win a race against a combiner, which always has its next swap under way. So after two lost races it
rings the bell with a request for a turn, the only post of format 1 that is still written. If it is then killed, the old
writers pause for 5 s. The first release has no turns. One could slow its writers by posting a larger `poll_s`, but that
would outlive a killed upgrade, so the error says to stop them or come nearer. A PUT with no condition would always win,
and would lose saved commits. In every run each acknowledged write was in the upgraded store.

## Holders

An old holder stops by itself once it has no recent `head`, but it renews its heartbeat until then. So the upgrade
replaces each open grant's heartbeat after the swap.

| The mark | What happened |
|---|---|
| A move's arrival, in format 2 | The holder stopped, but each try to renew printed a traceback: 35 of them, in 527 lines. |
| `revoked` | Not tried. A watcher would pass the lease on at once, before the holder knows. |
| A move's departure, in format 1 | Not tried as it is. No watcher ever revokes a departure. |
| A departure that only this release takes for a renewal | Chosen. The holder prints two lines, of which one asks for the upgrade, and stops within its TTL. |

Equal bytes have one ETag. If a second run marked a heartbeat of this release again, a watcher that had seen the first
mark could revoke a live holder. So only heartbeats of format 1, and missing ones, are marked.

While it waits, the upgrade revokes nobody: older watchers could not read that, and the upgrade may yet be called off. It
only watches, and stops waiting for a heartbeat that has stood still for its TTL.

## Before the upgrade

Refusing commits was not enough. A heartbeat, a census marker or the trail in format 2 would each stop or mislead an
older release in a store that is still its own. So the refusal is in the gate that keeps writes from a copy, and a test
compares every object before and after each kind of write. `backup` is refused too, since the release that writes the
store could not recover from the copy. `recover`, and finishing a killed `move`, are allowed and give format 2: there is
no live `head` to upgrade first.

## The traits

They could not move into `head`, since they say how to word the PUT that would change them, and people upload them by hand
when a policy changes. Two reads that agree do not catch a proxy that garbles the same way twice. So those that bucketlog
writes have a checksum, and those that have none are still read twice.
