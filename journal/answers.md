# A verdict without the log

## The problem

A writer learnt its verdict by polling, so it heard nothing until its copy had reached that round. The far link gives each
of 200 laptops 187 kB a second, or about 2,130 commits, and the fleet can make more. Past that rate a far copy falls behind
without bound, and so did its writes: on twenty machines at c3467f6, 107 of 576 ended unknown. There was a second trap. A
write's id is good for 512 rounds from the position that its writer holds, so a copy that is 40 s behind makes dead posts.

To see it on one host, `sustained` ran with a tenth of the fleet on a tenth of the links. That fleet makes only 360 commits
a second, so each value got 170 random bytes. A laptop then has its true share of the link, and the log needs 1.4 times that.

## The options

The shares are modelled, at 4,500 commits a second and 140 far writers that each write once a second.

| Where the verdict is | Share of the far link | Why or why not |
|---|---|---|
| **An object for each post that asks** | 1 to 2% | Chosen. It costs a PUT, but only for writers that are behind. |
| One rolling object of all recent receipts | 10% with short ids, 28% with whole ones | One PUT a round and nothing to collect, but each writer still downloads something for everyone's commits. It has no room for a sum or a refusal's key. |
| Only the askers' receipts, at the front of `head` | 5% | Atomic with the swap, so never lost. But each asker reads all askers' verdicts, which is 25 times the bytes with five times the fleet. |
| One object for each writer, overwritten | 1 to 2% | The combiner must merge rounds and keep its PUTs in order, and a policy that demands conditional writes refuses it. |

An answer is made from a frame that is already in the log, so it is a fact whoever stores it, and whenever. It is named for
the first of the post's proposals that its round decided, and the writer asks for its first undecided one. So a post that
is split over rounds needs no agreement between them. The name has a post's round and id, so collection, erasure and moves
treat it as a post, with no new rule.

The first sketch put the header in the answer, to save the writer a request. But the header has the key of
[sealed names](sealed-names.md), which must not outlive a collection, and an idle writer needs a header anyway. So it reads
the first 288 bytes of `head`, once a second while it has writes waiting. The trailer would not do: it has no position.

A combiner passes over a post whose name has a decided id, which would lose an answer for good if it died just after its
swap. So these posts have random names. A successor reads the recent ones again, and answers what it finds decided.

## Who is behind

Lag alone is the wrong test. When the bucket or the host is slow, everyone lags, and doubling their PUTs is the worst
response. A writer is behind only if its polls bring much, and take 0.2 s longer than its own small requests. With 700 near
writers on a host whose load was over 100, none of 6,402 writes asked. The rule took four tries:

| Rule | What it did |
|---|---|
| The last poll against a mean of small requests | Asked at any sudden rise in latency. Now one slow poll counts for less. |
| Against two small requests, since a poll may be several | Held back on a slow bucket, but also as a link filled: the writes of those seconds took up to 3.4 s. |
| Against three of whatever part of a trip no link explains | 1.7 s in the same run |
| Also the least of three trips, and behind for 5 s once behind | See the last table |

A write that left unmarked is posted again as soon as its writer finds itself behind.

## What is given up

- A saved write is no longer in the copy when its call returns. The checkout notes the round, and reads wait for it. Of the
  product's own callers only a runner that joins the line relied on that. The benchmark's check of refusals did too.
- The header is not chained to the copy, so it is used only if it has the copy's lineage. After a rewind, the writer waits
  for the log. So do a process that has never caught up, a commit of 64 KiB or more, and `outcome`. A rollback keeps the lineage, so a post
  [now names its copy's round](bugs/lag-01-write-ahead-of-a-lost-history.md).
- With no combiner there is nobody to answer. The log is then quiet, and the write waits until its copy has caught up.

## What it gave

On a shared host, one run of 20 s each, at 360 to 380 commits a second:

| The far site | Without answers | With the third rule |
|---|---|---|
| Saved p50 / p99 | 2.8 / 14.4 s | 0.88 / 1.65 s |
| Writes saved | 81 | 199 |
| Least time left on ten leases of 10 s | 5.7 s | 5.8 s |

A tenth of these writers' commits first read a key, and that read waits for the copy. So they still write less than near ones.

On twenty machines at 7173ef1, with the second rule and 3,019 commits a second, none of 3,074 far writes ended unknown, and
saved was 0.88 s at p50 but 3.7 s at p99. The test store's link only queues, and a real one drops packets. Nearly all of the
slow writes that we looked at had landed within 0.7 s. Of the 184 that took over 2 s, only 77 were saved ahead of the copy. We guess
that a retransmission made their small requests look slow. To try that, 15% of far reads were delayed by a second, with both
rules running at once on a busy host:

| Far saved p99, three seeds | |
|---|---|
| The third rule | 2.8, 3.1, 2.2 s |
| The fourth | 2.4, 2.0, 2.1 s |

## Wrong guesses

- That a full link would cost leases. It did not, even before: [renewals](renewals.md) and their check of `head` are small
  requests on their own connections. What waited was the grant, each write under it, and the release.
