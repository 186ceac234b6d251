# Reading the past, and undoing one commit

## The problem

The only undo was `rewind`, which discards everyone's later writes. A better one needs each record as it was before the
mistake, and 0.1.0 was bad at finding those. The log is ordered by time and has no index of keys, so a question about one
key read all of it, with every large commit. `get_at` fetched everything again for each key.

## Finding a key in the log

| Option | Verdict |
|---|---|
| Each change names the key's previous version | Not built. Every follower would pay a few bytes a change for ever. It cannot find a deleted key or a prefix, and cannot prove that a key had no earlier life. |
| Each checkout indexes the rounds that it follows | Not built. A new checkout would have none, and it is one more place from which a secret must be erased. |
| Read only the start of an attachment, where its keys are | Not built. The checksum is at the end, so a damaged reply could pass for "not here". |
| Compare a key's version in two snapshots | Not built. It costs a part for each, and says nothing of a key that is absent from both. |
| **Outlines: prefixes and a Bloom filter** | Chosen. One stands beside each merged segment, and a small one is in each large commit's note. |

A segment's outline came to 3% of the segment. Followers never read it, and it is only a hint, so a 0.1.0 collector may
delete it. A search that matches nothing still costs that 3% of the log. A key that exists needs no search for its last
commit, which is its version.

## Building an old view

A past view is a snapshot's parts under the changes after it, both cut to the range of keys that was asked for. That is
wasteful in the commonest case, "just before my mistake": scattered writes make nearly every part differ from the local
one. So when little has been written since, we start from the local copy and take back only the keys that have changed.

An async view cannot fetch as it is read, since its reads need no `await`. We could have blocked the event loop, or made
past views a second type whose reads must be awaited. It fetches everything first instead, and `scan(at=)` is the cheap way.

These are single runs on a busy shared machine, at the `s3` profile. The store had 4 million records (91 MB), then 200,000
commits (17 MB), then 40 commits of 4 MB. "Earlier" is 20,000 commits back. Each question was put to a newly opened database.

| Question | 0.1.0 | Now |
|---|---|---|
| `get_at` of 200 busy keys, earlier | 18.8 s, 398 MB | 0.26 s, 2.1 MB |
| `log --key K -n 1`, for an old key | 3.2 s, 100 MB | 0.21 s, 6.0 MB |
| `log --key K`, for a key deleted long ago | 2.9 s, 100 MB | 0.24 s, 6.3 MB |
| The last 100 commits, as `top` reads them | | 0.08 s, 0.03 MB |
| `log --author`, with no match | | 0.12 s, 0.5 MB |
| `show` of an earlier commit of three keys | | 0.75 s, 22 MB |
| A scan of 500,000 records, earlier | | 1.2 s, 34 MB |
| An async view, earlier | | 2.3 s, 108 MB |
| An async view, one commit back | | 0.10 s, 0.03 MB |

The smallest thing fetched is a segment or a part, each about 6 MB here. Ranged reads of a part would cut the bytes, but
would take three round trips in a row for each key.

**What failed.** Taking changes back first downloaded every later attachment, only to learn its keys: 84 MB for a store
of 10,000 records. An outline that lists all of its keys now serves, and other attachments count against a budget.

## What "changed since" means

We first meant to compare versions. But reverting commit 5 gives its keys new versions, so commit 4 could then never be
reverted. So we compared values, and that was wrong too. After a `del --prefix`, a colleague deleted one of the keys on
purpose, and the revert brought it back. A flag that went true, false, true was put back to false.

| Option | Verdict |
|---|---|
| Versions | A deleted key has none, and newest first no longer works. |
| Keep a tombstone for each deleted key | Every checkout would store every deletion, and erasing a key would not erase its name. |
| Search the log, and know a revert by its message | `-m` replaces the message, and anyone can write that one. |
| **Search the log, and have a revert mark its commits** | Chosen. The mark is the deletion of a system key that names the commit, so it is in the log and leaves no record. |

A key whose version is still the commit's needs no search, nor does one with another value. The others are followed forwards
through the log, by the outlines. A revert or a rewind gives a key the standing that it had at the commit that it goes back
to. Reverts by release 0.1.0 have no mark, and count as ordinary writes, which errs towards refusing.

No version shows the deletion of an absent key, so none can guard against one that lands just ahead of the revert. Binding
the revert to one round would starve it in a busy log. At first it landed, looked back, and deleted such a key again, so
watchers saw the key come and go, and a crash in between kept it. But a write that is judged ahead already reads every
change up to its own round, and gets a turn in a busy log. So a revert that revives a key now always goes that way, and is
planned again if one of those keys appears. With the search taken out, the simulation's checker fails on its first seed.

It is tempting to pass over a key that is already back at its old value. That loses money. Suppose that a transfer takes 5
from A and gives it to B, and someone else then pays A 5. A looks restored, so only B's 5 would be taken away. Such a key
therefore stops the revert like any other.

## A million keys beside other writers

A revert is one commit that expects the version of every key that it writes. Beside 50 commits a second to other keys,
undoing a `del --prefix` of a million records took 17 s and 800 MB. The other writers' p99 was 3 s in that time.

With `--skip-changed`, and 25 writes a second to the very keys being reverted, one commit can never land: some key
changes in each attempt. Skipping cannot be judged at the commit's place in the order, since the attachment is fixed
before that. Making the others wait would harm them. So it goes on in pieces.

| How the pieces are sized | Time | Commits |
|---|---|---|
| Try whole twice; then an eighth after a conflict, and double after a success | 87 s | 55 |
| Shrink by the square root of the rivals met, and grow by half | 62 s | 41 |
| **The same, counting the rivals met while the old values were read** | 53 and 59 s | 42 and 45 |

All of the million were checked after each run, and the others' p99 stayed near 0.7 s.

An import too large for one commit also takes several: 3.7 million records took 118 s in four. A reset could have done it in
one step, but a 0.1.0 watcher would take that for an import, and miss the deletions.

The simulation's checker works out each revert's effect from its own model. In its first 400 seeds of reverts it found that
one which was overtaken by a rewind reported the new lineage beside its own commit.

## A revert's rules in full

- It puts back the values that the commit replaced or deleted, and deletes the records that it added. That is an ordinary
  new commit, so watchers see each change, and it can be reverted in turn.
- A key that has been written since stops the revert, even if that write left the same value or deleted it again. A write
  that was itself reverted or rewound does not count, so undo several commits newest first.
- A write that arrives while the revert is being saved stops it too. But if that only deleted an absent key, the revert
  lands, deletes that key again, and lists it as skipped.
- Leases and jobs are left alone. It names the jobs that the commit submitted, for you to cancel. Only `rewind` can undo
  a rewind.
- It takes several commits if it is past the [limit](../docs/python.md) of one, or if others keep changing its keys under
  `--skip-changed`. Every key is checked before the first. If it stops partway, run it again with `--skip-changed`.
