# Upkeep: merging, snapshots, collection and the census

## The problem

Left alone, the log grows by a segment every hundred commits. Each adds a line to `head`, and a GET to every catch-up
and join. Someone must merge, snapshot and delete, and there is nobody but 2,000 equal checkouts, any of
which may be read-only, asleep, or paused for a week in the middle of a delete. Other projects' reports showed what goes
wrong: files deleted under a restore, deletes after a lost swap, deletes decided from the first page of a listing.

Figures come from `python benchmarks/upkeep.py STEP`, at 1325c1f.
`catch-up` and `census` run the product on the virtual clock.
`models` has no bucket, and its figures are modelled. `snapshot` ran real processes on a shared 32-core machine; it is
at dd4a2f5, and `bucketlog-lab bench snapshot` has replaced it.

## Safety does not come from the lease

A collector commits a floor, reads the manifests of a head at or after it, lists, and deletes what is named below that
head's floor and not referred to. A snapshot, merge or reset whose uploads are named below the floor, or whose lender is no
longer listed, is refused and uploads again. Nothing here asks who holds the maintenance lease, so its edits are not fenced
and `gc` and `snapshot` do not take it. The tests stop upkeep at each of its requests in turn, collect everything from
another checkout, and then let it go on.

Time only spares work. The floor is the round of an hour ago, so that running uploads survive. A replaced snapshot stays ten
minutes for slow readers. `gc(keep_history=0)` waives both.

Attachments are the exception to "list what is referred to", since that would mean reading the whole log. Each segment
records its oldest attachment's round, and only older ones go. An orphan thus waits until history passes it.

## A collection that people ask for

Dropping history is safe for the log, but cannot be undone for its users. So `gc` under a user's lease is fenced, though the
maintenance lease still fences nothing.

It once dropped the history, failed to list the bucket, and exited with 7, "nothing written". The floor must come before the listing
that decides what to delete, so the steps cannot be swapped. It now does a dry run first whenever history would go, which costs one more
set of listings. A failure after the floor raises `Unfinished`, which says what was done. Reporting success instead would hide that
an erased secret is still in the bucket.

`--keep-history 3 --remember` meant three seconds. A bare number is now refused, and a terminal is asked. Scripts are not, since the
manual's repair recipe runs without one. A change of the setting takes a commit, so that `log` shows who made it. We tried that for a
single short collection too, and took it out: a checkout that held only that empty commit was refused after a recovery.

## Who does it

| Option | Result |
|---|---|
| A standing maintainer that keeps the lease | Not built. It renews for ever in a quiet store, and the others must watch it |
| Whoever sees a chore due waits a uniform 0-20 s | 120 of 2,000 ask for the lease before they can hear of the first; 600 of 10,000 (modelled) |
| The same, with short waits exponentially rare | 1.9 of 2,000 ask, and 2.5 of 10,000; a lone bystander waits 18 s (modelled) |
| **Whoever sealed the newest segment goes first, then the exponential wait** | Chosen. The sealer is unique, can write, and has just seen the whole index |

Polls read only the front of `head`, so a bystander cannot see what is due. It reads the whole once in every one to four
segments' worth of log, and never in a quiet store. It leaves a merge until twice what makes the sealer act; otherwise, in a
large fleet, some look would always fall in the second between a seal and its merge.

The starting design put every chore under the lease. The sealer merges without it: the lease would turn one round into three,
take two commit numbers, and hold merging up behind a long snapshot or a dead holder. Over 30,000 commits upkeep added 117
rounds, 22 of them commits. A combiner only merges, since every writer waits on it.

A store used only by commands and short scripts has no background. So the process that made the newest round checks on
its way out, with no request, and does what is about four times overdue. For a snapshot the log must also have reached a
quarter of the store's size, because that step takes as long as the store is large.

**What failed.** Scripts that ended in the middle of every snapshot never got one. Closing cancelled the maintainer twice,
the second cancellation cut short the release of its lease, and the step on the way out then found the lease held.
A read-only checkout made 391 refused PUTs in 50 minutes by asking for the lease, as a write is retried for a whole timeout.
It now tries one PUT first.

## Merging

Fourteen days at two single-commit rounds a second, 300 bytes each (modelled):

| Rule | Segments for 5,000 rounds, median / most | For 14 days | Times a byte is rewritten |
|---|---|---|---|
| Four of one tier make one of the next | 6 / 9 | 93 | 4.0 |
| **A segment may be four times the log after it; at least 512 KiB, at most 8 MiB** | 5 / 7 | 116 | 7.1 |

Requests are what a herd is short of, and the extra uploads come to 160 MB a day. The second rule also bounds waste: whoever
needs a large segment is far behind anyway. The product itself, with three-record commits, needed 4 / 6, and `head` stayed
under 35 KB. No merge crosses a snapshot, so that a join does not download old rounds and history can end there.

## Snapshots and history

A snapshot is due when the log after the last is 1% of its size, and at least 2 MiB. We first measured that by `log_bytes`,
which leaves out attachments: 128 MiB commits would have counted as 200 bytes. The index now counts them too. The 1% rule
alone would rewrite a busy store a hundred times over, so within ten minutes of the last snapshot it takes 25 times as much.

History starts at the newest snapshot that is older than 14 days. Seven more are kept across that time, and every reset's,
since no replay can pass a reset without its snapshot. If all keys churn, the bucket is about ten snapshots plus the log.

At 40 million records, after a million changes spread over all keys, a snapshot took 18 s and uploaded all 243 parts
(830 MB). Four other writers had a p99 of 0.69 s before it (170 commits) and 0.49 s during it (102). The next, 72 commits
later, uploaded 16 parts and took 7 s: the builder does not keep its folded parts, so it folded them all again.

## The census

`head` tells checkouts how often to poll, so someone must know how many are awake.

| Option | Why not |
|---|---|
| A fixed 1 in 16 refresh a marker | The cost grows with the fleet, and an unlucky draw is wrong for as long as it lives |
| Slow down on 503s alone | By then renewals are being throttled too. It stays as the second line |
| **Each minute, draw afresh 1 in 16 x the pace; a marker's name carries its weight** | Chosen |

Sampling error is about 6%, and 2,000 is within 10% of the budget of 2,200. So the pace leaves 1 s only when the count is
three standard errors above the budget. Fleets up to about 2,600 may therefore poll every second, which is over budget.

| Awake | Pace after 1, 2, 3 minutes | Over the next hour | Cost a month | Back to 1 s when all but three sleep |
|---|---|---|---|---|
| 2,000 | 1, 1, 1 s | exactly 1 s | $28 | |
| 3,000 | 1.0, 1.2, 1.4 s | 1.25 to 1.55 s | $32 | 118 s |
| 10,000 | 3.1, 4.2, 4.2 s | 3.9 to 4.9 s | $33 | 124 s |

One marker in sixteen is followed by a count. That alone fails when a fleet shrinks: three checkouts at a pace of 5 s would
count once in seven hours. So every recount changes a slowed pace a little, and a checkout that sees no change for a minute
takes the exponential wait and counts. Read-only checkouts cannot leave markers, and are not counted.

## When each chore is due

`follow`, `work` and open Python databases do the chores below by themselves, if they may write. Each chore is safe to
kill or pause. If only short commands use a store, a write spends up to 5 s on overdue chores before it exits. If that
is too little, it warns and does not try again for an hour. Then run `bucketlog snapshot`, or keep a `follow` running.

| Chore | Due |
|---|---|
| Merge the log's segments | When merging would reduce their number by three |
| Take a snapshot, uploading only changed parts | When the log has grown by 1% of the last snapshot's size and at least 2 MiB, but seldom twice in ten minutes |
| Collect objects that history no longer needs | Hourly while the log grows, and whenever a snapshot can be dropped |

The bucket keeps the newest snapshot, the one where history begins, about seven between them, and one for each large
import, rewind or recovery. If every key changes often, expect about ten snapshots' worth of storage, plus the log.
