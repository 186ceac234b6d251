# A round's budget

How one caller's write is kept from harming the others. The code is `protocol/budget.py`, `protocol/judge.py` and
`writer/round/builder.py`, and the tests are in `tests/writer/test_fairness.py`.

## The problem

A round was filled up to 1 MiB and 20,000 keys of *requests*. Patches and prefixes broke that measure. Three hundred
patches of one 1 MB record are 6 KB of requests and 300 MB of results, which is more than a frame may hold. The error
was raised for the round, so every write in it failed, and the post then failed the next combiner too. The store took
almost no write for 40 to 75 s, and jobs that had succeeded ran again. Three hundred prefixes of 1,500 keys held others
up for 21 s, and one commit of 200,000 prefixes for 12 s, since a prefix counted as no key at all.

Trying the neighbours found more. Each of these, in one post, harmed other writers in release c3467f6: a patch that is
not JSON, an operand nested too deep, an empty value, a key past the end of the key space, a right-of-way record that
cannot be decoded, and a request for a turn of thirty years.

## What is counted

| Option | Why not |
|---|---|
| Estimate from the request | Only the judge knows what lies under a prefix, or how big a record is at that place in the order. |
| A time limit | It differs between machines, and the simulation's clock stands still while the judge works. |
| Build the round, and halve it on failure | The work is done before it is found to be too much. |
| **Count reads and bytes while judging** | Chosen. A write is staged, so stopping it midway leaves nothing behind. |

Reads are records fetched or scanned, with one more for each 16 KiB. Bytes are those parsed as JSON and those that go
into the round. Parsing has to count even when nothing comes of it: an add to a 4 MB text is refused, but only after
decoding it. A round has 40,000 reads and 16 MiB. A write has about 4,000 and 10 MiB, so that a prefix of 2,000 keys
and a patch of the largest record still go the ordinary way. These figures were chosen to keep the old limits, and were
not tuned.

A write that needs more gets verdict 9, and its writer judges it ahead. There, results over 128 MiB are refused as
invalid input. Smaller ones would still sit in `head`, and be uploaded again by each round until they were sealed. So
the writer turns big patches into puts that expect the version patched, and those go in the attachment. Doing only that
would starve a patch of a busy record. So a record that changed meanwhile stays a patch on the next try, and after three
tries all do.

## Who goes first

A budget alone turns a failure into a queue: 300 patches take 60 rounds, with everyone else behind them. Taking writers
in turn is not enough either, since twenty costly writers fill ten rounds. So there are two rules. The writer that has
been passed over longest goes first. And once half the budget is spent, only writes of up to 64 reads and 64 KiB are
taken. A write that is put off holds back its own process's later ones, which keeps their order.

Large rounds bypass the judge's budget, so a process with many of them now leaves every other round to the rest. We
expected that to be all, and far writers still waited 4 s. They were being served, but fetched the rounds' attachments one at a
time, more slowly than the rounds were made.

## A combiner that cannot hear

One whose reads of `inbox/` failed went on saving its own writes. The others did try to take over, but lost every race
to it. Resigning is not enough, for the same reason: it wins without the role too. Refusing to write would stop a
fleet in which nobody can read the inbox. So after a second of swapping while deaf, it leaves the log alone for two.

At first a denied or garbled bell did not count as deafness, since some policies deny a missing key. With two writers,
one then waited 30 s. Now it counts. Whoever gives way rings, so a bell that was only missing or damaged costs one pause.

## Dates

A post expired by its writer's reading of the bucket's date, and was checked by the combiner's. After the date went
back, a new process believed it at once and a running combiner only after 30 s. Dropping expiry would let an abandoned
post land at any later time in a quiet log. But the combiner's clock is published, as the time of its rounds, so a
writer now counts from the later of the two. When the date jumps forward, it sees the log pass its post's expiry, and posts
again at once.
