# Format 4

Why 0.5.0 has a new format, what its upgrade mends, and how a store lists its features.

## The problem

Releases 0.3.0 and 0.4.0 shared format 3, so each fix of 0.4.0 had to allow for a writer beside it that lacked the fix. Ten known issues were of that kind, or
of what still older releases had stored. The code that narrowed them guessed: a spare that was absent after a minute might have been collected, an upload under ten
minutes old might be an older recovery's, and a job's record might have lost a field. `wait-for-spares off` was a second protocol, with its own uploader, its own wait at
exit, and a flag in every frame.

## The rule

Only format 4 takes writes. Older formats open, back up and recover. `upgrade` is the one place that mends:

| Left out | By | Mend |
|---|---|---|
| Spares of the newest rounds | Format 1, and any store with the wait off | One spare of them all, before the swap |
| The anchor's round | 0.3.0's collections, and stores with the wait off | Raised to the upgrade's round, by the upgrade and by whoever builds on that round |
| `left/` records | Moves up to 0.3.0 | Found in the history, in `older-moves/` and in the checkout |
| A server's removed names | 0.3.0 | Taken from the records of moves |
| A right digest | 0.2.0 | See [apis-10](bugs/apis-10-repeated-keys-poison-the-store.md) |

Two things that stopped formats 1 and 2 do not stop format 3. Its holders take `left at the upgrade` for a renewal, and its `recover` passes over the last guard. So both have new names.

On real processes, each of 0.1.0, 0.2.3, 0.3.0 and 0.4.0, and 0.4.0 with the wait off, ran three writers, a runner, a lock holder and a watcher through a forced upgrade. All stopped. `head` was then deleted, and
a recovery in a checkout from before kept every write that they had been told was saved. All but the lock holder say to upgrade. It says only that no renewal was confirmed.
Giving its heartbeat's mark an envelope of format 4 was tried, and changed no message.

### The two flags

No new frame has flag 64. Flag 128 had two meanings. In most rounds it said that all earlier ones have spares, which is now true of every round but a move's, an upgrade's or a recovery's.
The index names such a round in `opened_round`. In a recovery's round it says that the end mark's name was free. That stays, since a recovery of format 3 that was cut short must be judged by it anyway.
A new byte for flags was not needed, and could not be told from an old frame's ids.

A recovery still allows for writers that did not wait, but only in a checkout that last saw an older format. For that reason an older store's backup has a `head` of format 3.

## The list of features

Until now each change that an old release would get wrong stopped every process of every store. Delta Lake's tables list their features instead.

| Where the list could be | For | Against |
|---|---|---|
| The index alone | Small | It is lost with `head`, and a follower never reads it. |
| `head`'s trailer | Every poll sees it | More bytes in every poll. A recovery applies spares with no `head`, and an offline read has none either. |
| A system record alone | It survives rewinds, recoveries, backups and moves with no code | A reader must understand a snapshot to find it. |
| **A system record, repeated in the index and in the local state** | Each is checked before what it guards is read | Three places |

A follower looks for the record in each round that changes system records, by the round's marks, and decodes only a round that may have it. So it stops short of that commit.

Stopping a writer when it hears of the listing is not enough: its post may be judged after that by a newer combiner. Having each request expect the record's version was weighed. It adds a read to every commit, and
would refuse the newer writers' posts too. So a post names the features that its writer has, which costs two bytes while there are none.

An older combiner cannot list a feature that it lacks. Refusing the write would leave a busy store unable to begin using one, so it gives verdict 9, and the writer makes the round.

A write that is in flight when its release is stopped may end in `OutcomeUnknown`, as at an upgrade. A newer release settles it.
An import or a rewind that replaces a snapshot cannot list a feature, and needs an ordinary commit before it.

`tests/compatibility/test_features.py` tests this with two made-up features.
