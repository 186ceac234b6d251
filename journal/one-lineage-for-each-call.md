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
was sent after it began. After an outage that reply may be long after the call. So a lineage is taken only if the
bucket's dates prove that its first round was stored before the call began.

A transaction and an expiry sweep name the lineage that they read, and read again after a rewind, as before. bucketlog's
own writes, such as those of leases, each count as a call, and their loops plan again.

## Close dates

A call that has read nothing cannot tell a rewind just after its start from one just before, since dates are whole seconds.

| Option | Outcome |
|---|---|
| Save the write if the dates are within 2 s | wrong-41: it passed a rewind |
| Refuse it if a request has failed too | Undone. It refused writes just after a recovery elsewhere, and left the rest open. |
| Always refuse it | A script that rewinds and then writes in another checkout would fail. |
| Always refuse it, and have `rewind` and `recover` wait out the doubt before they return | doubt-01: others saw the rewind sooner, and their writes were refused. |
| Always refuse it, and have every checkout wait out the doubt before it shows the lineage | Chosen. The store pauses for 3 s. |

## Cost

A call reads the local copy's status once more. The first write after an unseen rewind may read `head`'s index once more.
`jobs.submit`, `revert`, `rewind` and the other calls that used to plan again after a rewind now raise `Conflict`.
