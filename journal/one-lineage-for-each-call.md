# One lineage for each call

A write that a rewind or a recovery overtakes must be a `Conflict`. The judge refuses a request of an old lineage, but a
request was given its lineage as it was sent. Many loops can send one again, and each had to carry the lineage over.
wrong-21, wrong-41, wrong-42 and loss-70 were each one loop that did not. A test of nine kinds of call, each with its
PUTs or all its requests failing, found that 17 of the 18 passed a rewind.

## Options

| Option | Outcome |
|---|---|
| Mend each loop | Done several times before. Each new loop brought the bug back. |
| Read `head` before every write | Adds a request to every write, and says nothing if that read is what fails. |
| Use the lineage that the checkout holds | Refuses the first write of every checkout that has not yet heard of an earlier rewind. |
| Send in the lineage that is held, and decide once whether another came before the call | Chosen |

## The design

`@ordered` makes a `CallLineage` as a call enters the API, and a command has one for all its calls. The sequencer gives
it to each request, below the loops that plan again and above those that pack again. None of them handles a lineage.

If the store has left the lineage that was held, the call takes the one in the first reply to a request for `head` that
was sent after it began. After an outage that reply may be long after the call. So a lineage whose snapshot the bucket's
clock dates over 2 s after the call's start is not taken either.

A transaction and an expiry sweep name the lineage that they read, and read again after a rewind, as before. bucketlog's
own writes, such as those of leases, each count as a call, and their loops plan again.

## What cannot be told

A call that has read nothing cannot tell a rewind just after its start from one just before, which must not refuse it.
So it is saved if the rewind's date is within those 2 s, or if the bucket's clock jumped between the two. That is the
same result as if the call had been made a moment later. If any request has failed since the call began, close dates
give a `Conflict` instead (reef-03).

## Cost

A call reads the local copy's status once more. The first write after an unseen rewind may read `head`'s index once more.
`jobs.submit`, `revert`, `rewind` and the other calls that used to plan again after a rewind now raise `Conflict`.
