# Indexes

A filter over 4 million records takes 0.7 s, which is too slow for a dashboard. An index that a program kept in other records was
wrong after one `patch`. [Filters](questions.md) describes the host and the stores.

## Where it lives

Only the last was built.

| Option | Verdict |
|---|---|
| In the log | Every follower would pay for one reader's question |
| One local index, changed by each round | It needs each old value, adds to a commit's visible time, and must be rolled back for a view or a rewind |
| A sidecar for each immutable table | A view's index is just its tables' sidecars. The price is a search for each table. |

A sidecar is an ordinary table, so it has the same tree of checksums. Its entries are the fields' sortable bytes and then the record's
place, which takes 8 bytes a record on disk. Keys alone would be about 80 before compression.

It lies in its table's own folder, and is linked into the machine's pool of parts. So sweeping, trimming and erasure reach it with no new code.
With the cache off, the runs' sidecars are built again whenever the runs move to a new folder.

An index only names candidates. Each is read through the whole view and filtered, so stale entries are harmless, and the bytes may be
lossy: a number is rounded to a float, and text is cut at 256 bytes. What the checksums must rule out is a missing entry.

The tail is indexed in memory, by the second question that meets a layer. A command asks once, and only filters it.

## Measured

| | *Orders* | *Tests* | 40 million tests |
|---|---|---|---|
| Building it, on four cores; SQLite | 1.6 s; 2.4 s | 2.8 s; 8.1 s | 24 s |
| 10 to 20 answers: blocking; async | 1.0 ms; 2.3 ms | 1.4 ms; 2.9 ms | 9.5 ms; 14 ms |
| SQLite | 0.02 ms | 0.02 ms | Not run |
| As a command; a `get` | 178 ms; 160 ms | 191 ms; 146 ms | 216 ms; 169 ms |

The targets were 2 ms, and a `get`'s time at any size. The time grows by about 25 µs for each part, so a large store misses both. The
async call also misses. It goes to a thread, since it may have to build. Going there once in place of twice
gained nothing that could be measured, and was taken out.

Each sidecar now records the least and greatest value of each field, and is not searched if a condition lies outside those. In *tests* the time grows with
the keys. Three alternating runs at 40 million gave 1.4 to 2.1 ms, from 4.7 to 6.9. The command and the build did not change beyond the noise.
It gains nothing where fields are unrelated to keys, as in `bucketlog-lab bench questions`.

After 210,000 scattered changes, in three runs and a tail, *tests* answered in 2.6 ms. The first question after a small commit took 4 ms, and after
one of 2,000 records 16 ms. The worst took 0.6 s.

No code of an index runs when a round is applied. From `put` to a current read in another checkout, 600 times each on the test store with no
latency, the median and p99 were 9.4 and 15.6 ms without an index, and 8.3 and 15.4 ms with one.

A candidate costs about 39 µs, and a record of a shared pass 0.17 µs. So an index is passed over once it names 0.4% of the range.
