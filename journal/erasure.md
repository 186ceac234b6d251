# Erasing what history has passed

## The problem

Someone saves a token by mistake, deletes it, takes a snapshot and runs `gc --keep-history 0`. In 0.1.0 the token was
still there, and `log --key` printed it. A busy store would have pushed it out in time, but a quiet one never did.
The test searches every object and file for the value, and inside every zstd frame that they hold. It was in five places.

| Place | Why it stayed | Now |
|---|---|---|
| `head` | Rounds left only once sealed and deep enough | Raising the floor counts rounds before the history as sealed, and they leave at once |
| A segment that reached across the snapshot | Segments went only whole | The collector uploads it again without its early rounds |
| A checkout's parts and runs | They were folded only once runs reached 8% of the parts | It folds if its parts are older than the history |
| SQLite's kept rounds, free pages and write-ahead log | Deleting a row erases nothing | The rows go, then `VACUUM` and a truncating checkpoint |
| The machine's cache | It keeps 2 GiB of parts that nobody uses | Each erasure empties it of those |

## When a checkout erases

| Option | Verdict |
|---|---|
| Fold after every delete | Not built. One delete would rewrite a part on 2,000 machines, while the bucket still shows the value |
| A command that purges one key from the log | Not built. Rounds are chained by their hashes, so it would need a new lineage |
| Hide old rounds from `log` alone | Not enough. Anyone who can read `head` has the bytes |
| **Erase up to where the history begins** | Chosen. One rule covers the bucket and every copy |

With 14 days of history, that point moves about every two days, and a busy checkout has folded since long before it. So
usually only the database is rewritten. Polls read only the front of `head`, which therefore gained the round. A 0.1.0
reader ignores the field, and a 0.1.0 writer drops it.

With 2 million records (58 MB on disk) and 1,000 deletes spread over them, `gc` took 3.9 s. In another checkout the `sync`
that erased took 1.4 s, and the next one 0.4 s. These are single runs on a shared machine. Other short commands fold only
a copy of up to 16 MiB, so that a `get` never waits for that.

**What failed.** We first kept the round in the memory of the process that had read `head`. Every test passed, since
their stores were small. At 2 million records a `get` learned the round and left the fold for later, and the `sync` after it
got a 304 and learned nothing. The round is now part of the checkout's state.

## What it costs

The rounds that stayed in `head` were also evidence. A writer that lost its reply while someone dropped all history ended
with `OutcomeUnknown`, which nothing could settle. The simulation met that in 3 seeds of 2,000, once within 0.1 s.

| Option | Verdict |
|---|---|
| Drop no round younger than a minute | Not enough: a job's write waits out an outage of any length. And each erasure would take the minute |
| Keep the young rounds, and return at once | The secret would still be there |
| **Leave each round's ids and verdicts on the trail** | Chosen. They hold no key, value or message, and 4 MiB is over 70,000 writes |
| Leave the sums of `add` too | A round does not say which numbers were sums, so every number would outlive its erasure |

A write whose receipt shows a refusal, or nothing, is sent again under its first lineage, which gives a refusal its key. A
saved `add` or prefix delete cannot be given its sum or count, so it still ends unknown, but `outcome` now settles it. To
spare running writers that, the collector waits until the rounds that it drops are four seconds old. That wait used to
look only at rounds that were still in `head`, and to shrink with a setting for the size of `head`.
