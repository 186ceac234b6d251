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

The rounds that stayed in `head` were also evidence. A writer that is paused with its swap in flight, while someone drops
all history, could once find its verdict there. It now ends with `OutcomeUnknown`, as it always did in a busier store.
The collector waits until the rounds that it drops are four seconds old, so that running writers and watchers pass them.
