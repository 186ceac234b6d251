# Costs that follow the answer

A dozen operations cost far more than what they gave. Each was timed on real processes against the test store, on a
32-core host that other work kept at a load of 20 to 60. So compare only within a row. A list gives every run.

| Work | Before | After | At ten times the size |
|---|---|---|---|
| A follower's download after a rewind of 3 commits, 1M records | 1.13% of the snapshot | 0.005% | It does not depend on the store's size |
| The same after an import that changes 10% and 20% of them | 103% for 10% | 8.2% and 16%; still 102% for 30% | See [what is left](#what-is-left) |
| A round of 700 lookups beside the process's own compaction, at worst | 1.40, 1.21, 1.34 s | 43, 50, 49 ms | |
| Others' p99 beside a million-key commit, 8 writers | 9.4, 5.9, 18.9 s | 1.32, 0.96, 1.03, 0.78 s, from 0.35 | With 32 writers: 8.3, 3.1, 2.8 s, until it was [announced](#announcing) |
| 500 watches and six commits of 20,000 other keys: CPU | 14.7, 14.4, 13.4 s | 1.3, 1.5, 1.5 s, with the commits' own | 1.4 s |
| 1,000 waits for jobs: CPU for each commit, which is 4 ms with none | 116, 106, 129 ms | 5.7, 5.0, 6.1 ms | 13 ms |
| 100 transactions on one key in one process | 10.9, 10.7, 10.8 s; 3.9 s of CPU | 0.35 s three times; 0.15 s of CPU | 6.8, 3.7 and 3.3 s. Before, 21 were saved and 979 timed out. |
| An import of 42 MB at 4 Mbit/s, where the link needs 84 s | 424 s, 167 MB | 118, 115, 115 s, 47 MB | 120 parts waste one, on the virtual clock |
| A join beside a neighbour whose link gives 100 kB/s | 31.5, 31.4, 31.5 s | 3.7, 5.4, 3.7 s | |
| A far read after 1,000 commits of 70 kB | 27.7, 27.5, 27.2 s | 9.1, 9.3, 9.3 s | |

Later each was run once more at its size and at ten times that, at a load of 60 to 90.

| Work | At its size | Ten times |
|---|---|---|
| A far catch-up after 100 commits of 70 kB; a far `backup` of 300 | 1.7 s; 22 s | 12 s; 67 s |
| A join of 42 MB at 4 Mbit/s | 86 s | 422 MB at 40 Mbit/s, 87 s. 6.5 MB at 0.4 Mbit/s, 132 s for the link's 130. |
| A join of 32 MB beside a neighbour whose link gives 100 kB/s | 4 s | 7 s |
| 500 watches: CPU. 1,000 waits: CPU for each commit | 1.3 s; 6 ms | 1.4 s; 16 ms |
| 2,000 refusals: CPU for each | 0.32 ms | 0.77 ms |
| `job cancel` of 15,000, and submitting them | 2.9 and 0.6 s | 44 and 9.9 s |
| A `gc` of 60,000 posts beside 50 commits a second: their p99 | 0.54 s twice over its 72 s, and 0.71 and 0.64 s before it. No request was throttled. | |

## Rewinds and imports

A follower could already [lay a small rewind over its copy](bytes-and-the-change.md#a-rewind), but it found that out by
trying, so a poll that met any reset read all of `head`. Now the rewind's maker checks the digest once and sets a flag,
and the round is applied like any other. That also removed the follower's own path for it.

An import was a commit if its raw size was under a quarter of the compressed snapshot, which is 7% of the records.
Now both sides are compressed sizes, so a follower downloads at most four times what changed.

## A follower in a burst

One round of 400 commits costs a follower about 0.7 ms: 0.04 to check it, 0.15 to append it, 0.09 to open a view and 0.42
to read a key that it changed. The read expanded the round twice, once to see whether the key was there. Expanding it once
gives 0.35 ms (340, 374 and 345 µs, against 415, 455 and 418). What is left is one expansion and one decoding.

A cold lookup in 40 million records reads an index page (5 µs) and a block (2), expands it (8) and decodes it (7).

| Tried, each by itself | Absent, in one area | Present, anywhere | Verdict |
|---|---|---|---|
| Before | 29 µs | 37 µs | |
| Decode no block whose bytes lack the key | 25 µs | 39 µs | Kept: most of a burst's cold keys are new |
| Also keep 1,024 decoded index pages | 16 to 25 µs | 36 to 46 µs | Out: it pays only while the keys keep to a tenth of the store |
| Index a round after fewer searches of it | no change | | Out |

With today's parts the floor is about 15 µs. A Bloom filter in each part would answer an absent key in 2 µs, but adds a
tenth to every snapshot, and 80 MB to read for a process that judges.

## Compaction

The first measurement found nothing: beside compaction of one usual tail, a round's p99 went from 62 to 70 ms. But a crowd
puts compaction off for up to 30 s, and beside that backlog one round took over a second. Each read of a table gives up the
interpreter, and the sorting thread then keeps it. Shorter turns do not help, since a sort is one call.

| Change | The worst round |
|---|---|
| Before | 1.40, 1.21, 1.34 s |
| A worker process compacts | 0.74, 0.56, 0.66 s |
| The tail's index also outlives each run that is made of it | 0.043, 0.050, 0.049 s |

The second stall was the loop indexing the rest of the backlog again after each run. A worker costs about 0.2 s of CPU to
start, as much as a usual tail does to sort. So in a crowd only the process that makes the rounds uses one.

With both, `sustained --all-near --checkouts 60 --writers 60 --rate 1500 --seconds 40` had a saved p99 of 0.70, 0.92 and
0.74 s, against 1.32, 0.71 and 1.42 s without. Three more runs shared the host with a million-key benchmark, and collapsed
while it had no core to spare: 17 and 14 s with, and 7.6 s without. So the combiner is safe from itself, but not from its host.

Each round scans the system records for claims, which sorted every layer of the tail. Sorting only the system keys took
that from 2.0 to 0.85 ms a round.

## A million-key commit

Its own writer was never the trouble. The others stalled for 10 s *after* its round, since each decoded and indexed it
on its loop (1.4 s of CPU at best) and then sorted it on a thread. Moving the sorting away left the p99 at 11 and 14 s. A
cheaper index could only have halved it. So a commit of 40,000 keys or more is now stored in sorted pages of 16 kB, and a
view reads the one page that it needs. Its changes therefore reach a watch in key order.

| Variant, in turn | Others' p99 |
|---|---|
| Pages, with both changes below | 0.96, 1.03, 0.78 s |
| But a catch-up sorts the commit before it applies the next round | 1.78, 1.04, 1.95 s |
| But bystanders sort it on a thread | 1.07, 0.88, 3.14 s |

### Announcing

With 32 writers the stall was the download. The commit is 27 MB: 0.34 s at the bucket's 80 MB/s, 1.5 s for seven laptops
of the office, and 2.2 s for three far ones. No round after it can be judged or read without it, and taking it in costs
only 0.2 s of CPU. But its writer spends 6 s judging it ahead, with the attachment already in the bucket. So it now uploads
first, and names the attachment in a round that changes nothing. Each machine fetches it into its cache, and the commit waits
until a link of 20 MB/s would have done so, for at most 20 s. An import announces its manifest in the same way.

A lone writer announces nothing. The price is a download in vain if the commit is then refused.

| The others' p99, 32 writers, usually 0.5 to 0.7 s | Before | Announced |
|---|---|---|
| A million keys, on a host that was full | 3.3, 6.8 s | 1.2 s |
| The same on a quiet host | | 0.62, 0.69, 0.53 s |
| An import of a million, on the full host | 3.5 s | 0.80 s |
| A transaction of 500,000, there | | 0.66 s |
| A million keys and 8 writers, usually 0.35 s, there | 2.0 s | 0.78, 0.46, 0.83 s |
| A prefix of 900,000 keys, there, whose deletion is too small to announce | | 1.6 s |
| 32 values of 4 MB, there | | 5.8 s; paged and judged ahead, 7.9 and 8.9 s |

That last one is still short. Paging mended only its aftermath: seconds after such a commit the p99 was 3.7 s, since each lookup under
its prefix expanded all 128 MB, and is now 0.5 to 0.7 s. At its round every checkout appends the 64 MB to its state file, on its loop, and 33 doing so on
one full host take 2 s or more. The far link needs 5.1 s, and is given 3.5. Sorting it in a worker gave 5.2 s in one run, which proves nothing, so that is out. The cure
is to link an attachment from the cache, and not copy it.

The floor is a guest's turn and that 0.2 s, about 0.5 s for those who write just then. No announcement helps a site whose link
needs longer than the lead, as 200 far laptops do: 144 s. Their writes get [answers](../docs/architecture.md#the-write-path) instead.

Two fleets on one host gave the second, of 8 writers, 1.0, 2.9 and 2.0 s. Its commit seems to have landed while the first's
checkouts were all sorting theirs, which fills 32 cores. A machine's checkouts still each sort such a commit, for 2.3 s.

## Watches and waits

Every watch decoded every round, and every wait read its job again. Sharing only the decoding would still wake each task
at each round, for 70 µs. So one task follows the log for all of them, and wakes those whose prefix a round touches.
It handles no failure and no reset: it wakes everybody, and each meets the cause on its old path. A sleeping watch's
`commit` still advances, so that it can be resumed after any time.

## Transactions on one key

We first held that they cannot share a round, since the second would read a value that no commit holds. So each took one:
9.3 s for 100 and 95 s for 1,000. A task sleeps while the one before it is of the same checkout, and that wait does not count
against its timeout while the line moves. Without that, 252 of 1,000 were saved.

A round each is indeed the floor unless a function runs on what is not yet saved. The question is what may come of such a run.

| Option | Why not |
|---|---|
| Merge the line into one commit | The values between are never in the log, and messages, fences and commit numbers are shared. |
| "Accept this only after that id", with version -1 for what is pending | It would bear others' commits. But a function that reads `version` or `commit` would get a wrong answer. |
| Run on an exact forecast | Built (87e17aa), and 27 times as quick. It breaks promise 3. |
| **A round each** | Chosen |

The next in line reads the view that the write ahead will make, with its commit number, versions and digest. Its request has
one precondition: the commit just before has that number and that digest. The judge keeps both anyway, and the digest covers every
record, so a saved run has read exactly a commit of the log. No order of arrival, lost lease or rewind needs a rule of its own. A run that
raises or writes nothing sends the deletion of its ticket under the same precondition, and is told only if that is accepted.
But a *discarded* run has been shown records that no commit holds, which promise 3 forbids, and a function can log or act on
what it is shown. The first version added an exception to the promise. We took the forecasts out again instead: `add`, `patch`
and bounds already share rounds, with no read. The rest of this section describes 87e17aa.

Any other commit spoils a forecast. So a checkout's lead, of up to 250 commits, gains 3 for each that holds and loses 0.75
for each that fails. Its own new tickets spoilt them too, so newcomers wait up to a second for the line to end.

| Real processes, one run each | Before | Forecasts | And newcomers wait |
|---|---|---|---|
| 100 beside 2 commits a second; 1,000 | | 0.66 s; 3.4 s | |
| 50 tasks that make ten each | 53 s | 10.1 s | 5.4 s |
| 4 tasks that make 30 each | 13.0 s | | 9.1 s |
| 100 beside 50 commits a second, from the combiner | 20.0 s | 21.1 s | 20.8 s |

1,000 are now bound by CPU: 2.2 s, for three runs and four requests each. 10,000 at once outlasted their timeout before the line formed.

## Slow links

The test store takes in a body at once and passes it on slowly, as some proxies do. Eight parts shared the link, all timed
out at 5 s and at 20 s, and each was sent four times. Now large uploads start with 4 MiB under way, each that ends makes
room for as much again, and each may take four times as long as the last. Only the first part is still sent twice. The first
version then took ten minutes to notice an outage, so a long silent upload now asks whether the bucket answers.

At a tenth of that speed three more uploads were taken for dead. Each case ran through the store's link, and through a relay
with small buffers, which shows its progress as a real link does.

| Work | It failed because | Now |
|---|---|---|
| 100 puts of 60 kB at once, 1.2 Mbit/s hidden or 0.4 shown | A swap's timeout stopped at 8 s, and those in line counted the rounds ahead as transfers in vain | 149 s hidden, and 406 s shown: the link's time for the 20 MB that are sent |
| 30 attachments at once, 1.6 Mbit/s hidden | Each was allowed only its own time, and one impatient GET was to prove a 412 its own | 106 s, for 24 s of data |
| At 0.4 Mbit/s shown: a commit or a snapshot of 6.5 MB, 30 attachments, a backup | They did not | 131, 179 and 263 s, for 130, 98 and 196 s of data |

Behind the store's own link at 0.4 Mbit/s or less, uploads of megabytes still fail or take many times too long. It passes on even abandoned
bodies, so a small request queues for longer than its timeout, and nothing tells that from an outage. A small probe upload could
tell a hung request from a slow one without sending it again. We have not tried it.

A process waited up to 30 s for a neighbour's download, and then all downloaded at once. Nothing tells it whether it would
be quicker, except trying. So one waiter tries after 0.6 s, for half as long as it has waited, and again whenever the wait
has grown fourfold. Letting each waiter have its turn at that kept a second download going all the time. Trying for
every part at once overtook in 1.8 s, but on a shared slow link it sent three times the requests.

## 100 puts of 60 kB

They uploaded 137 MB, since each swap carries the last seconds of the log. That is what lets one GET bring a follower all that
it lacks: with a round every 75 ms, each is uploaded ten times or more if a far follower is to find it. So every cure
costs somebody. A follower's GETs are at 0.3 s, and the far reader is at 200 ms and 20 Mbit/s.

| Option | Time | Upload | A follower's GETs, and bytes at 3 s | The far reader's lag | A far writer's p50 |
|---|---|---|---|---|---|
| As it was | 10 s | 137 MB | 45; 6.2 to 8.3 MB | 0.5 s | 0.75 to 1.0 s |
| `head` keeps 0.6 s of a heavy log | 8.8 s | 59 MB | 58; 7.1 MB | 1.5 s | |
| It keeps 0.36 s | 8.5 s | 43 MB | 63; 9.6 MB | 1.5 s | 1.2 to 1.6 s |
| Only what is unsealed | 8.6 s | 31 MB | 76; 5.7 MB | | 1.8 s |
| Attachments from 32 KiB | 18.2 s | 6 MB | | | |
| **Attachments from 16 KiB, while `head` has such a round** | 14.5 to 16.6 s | 15 to 19 MB | 150; 5.0 MB | 0.9 s | 0.8 s |

A shorter `head` looked best until we timed the far reader, who falls out of it and into the segments. The chosen rule leaves a
single put, writes that share rounds and a shared combiner as they were. It also leaves a counted fleet, which is short of GETs, and
whose downloads are thirty times that upload. Elsewhere a laptop's bill for those puts rises by a tenth, and each takes two PUTs in a row, whose floor is about 13 s.

## What is left

**A scattered import of over a million records** is past a commit's limits, so followers download every part that it touches.
At 40 million records that is 800 MB, for 21 MB of changes at worst, and four times the changes from a quarter of the store. Files of
a million records each avoid it, but are not atomic. We looked for a cheap cure, since a reset's note could name an attachment.
But an attachment is held whole in memory and expands to at most 256 MiB, which moves the limit only to about 3 million, and every
join would download it beside the parts. Past that it takes a run that is published beside the snapshot, which collection, backups and moves would all have to know.
