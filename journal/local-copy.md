# The local copy: rounds stored verbatim, over runs, over parts

## The problem

Each checkout holds 40 million records and must answer a `get` in 40 µs, join in seconds, and never show a damaged
byte. It must also keep up: a burst changes 4,500 records a second, and the headline runs put 2,000 followers on
32 cores. That leaves 16 ms of CPU a second for each, for everything that it does.

The starting design kept changes in a SQLite table with one row a record, over parts that were SQLite files of zstd
blocks. An earlier experiment had timed that table at 30 to 100 ms for 15,000 writes, and three times that once it
held 200,000 rows. Multiplied by 2,000, it does not fit.

Figures here come from `python benchmarks/local_copy.py FOLDER RECORDS` at 1325c1f:
Python 3.11, ext4, 75-byte records, page
cache warm. The 32-core machine was shared, and repeats differed by up to half. Its `read`, `join` and `fold` steps are
at dd4a2f5: the `reads`, `join` and `snapshot` workloads of `bucketlog-lab bench` have replaced them.

## Where changes go

A million changes over 4M records, in polls of 4,500. Zipf keys first, then uniform. Both designs are in the benchmark.

| | CPU ms a poll, p50 | CPU s in all | MB written |
|---|---|---|---|
| A checksummed SQLite row for each record | 71 / 106 (21 / 19 while nearly empty) | 14.6 / 23.2 | 4,647 / 9,616 |
| **Frames stored verbatim, sorted later** | **0.4 / 0.4** | **2.8 / 5.0**, nearly all of it tidying | **87 / 286** |

The row figures leave out the fold that would keep the table small; ours include flushes and merges, but not the
worker processes of the one fold in the uniform run. The gap that matters is the first column: a burst of 15,000
changes fits in the tail, so a follower pays about 1.5 ms for all of it.

So there are three levels:

- The **tail**: frames as they came, in one file beside the position. They carry their own checksums.
- **Runs**: a tail of about 40,000 changes, sorted into an immutable table with deletions and a Bloom filter.
- **Parts**: tables of 250,000 records by key range, byte for byte what a snapshot holds. Runs are folded into them
  at 8% of their size, by worker processes.

## Reading the tail

**Wrong guess:** that a process which reads at all reads a lot. The first version built a dict of the whole tail in
`view()`. In the 2,000-process burst that was half of all CPU, for checkouts that read one or two keys.

Searching each expanded body for the key would cost about a quarter of the dict for each lookup (estimated from the
time to expand), so it would pay for only a few. Instead each frame now ends with two bytes of hash for each key,
about 7% of its size. A lookup decodes only the frames that match, and the dict is built once lookups have cost as much
as it would. A new view, two gets and a scan of leases over 15,000 changes fell from 20 ms to 1.5 ms. The first `get`
of a new process, over a tail of 31,000, fell from 24 ms to 5 ms.

## The table format

Parts are flat files, not SQLite. Each is a tree of checksums whose root is in the manifest, so absence is proved as
well as presence, and a swapped file fails like a damaged one. SQLite's index has no checksum, and costs 110 KB and a
connection for each open part. Our index has two levels, and only its top stays in memory.

| With a million changes since the snapshot | 4M | 40M | 400M |
|---|---|---|---|
| Snapshot, MB / manifest, KB | 79 / 2 | 774 / 16 | 7,507 / 158 |
| Local disk, MB | 94 | 805 | 7,539 |
| `view()` and `get`, p50 / p99 µs | 27 / 77 | 29 / 80 | 49 / 150, on an overloaded machine |
| Scan in columns, M records a second | 2.7 | 2.7 | 3.2 |
| A reader's growth in private MB / descriptors | 12 / 29 | 8 / 174 | 17 / 201 |
| Fold of every part on 8 workers, s | 1.0 | 7.4 | not run |
| Restore with no changes, loopback / `s3` profile, s | 0.2 / 0.3 | 1.2 / 2.0 | 8.3 / 18.7 |
| The same from the machine's cache, s | 0.1 | 0.8 | 5.6 |
| Restore with the million changes, `s3` profile, s / peak MB | 3.2 / 122 | 4.8 / 183 | 20.4 / 191 |

Replaying is the slow half of a restore: 3 µs a change, on one core. Frequent snapshots matter more than faster downloads.

zstd level 1 replaced level 3: on blocks of 64 records it was a fifth faster and 2.5% smaller.

**Wrong guess:** that a cheaper filter and fewer merges would halve tidying. Each piece got faster when timed alone
(the filter from 410 to 140 ns a key), and the total stayed within the noise, at 2.2 to 2.7 µs a Zipf change.
The profile is flat. We suspect cache misses, from visiting Python objects in sorted order.

## Many processes, any of which may stop

- **The tail takes no lock.** It began in SQLite, each write one statement. Of 5,000 stops of a process that appends
  15 times a second, 15 still caught it inside the write lock, and 15 of 3,000 caught a first opener rebuilding the
  log's index, which blocks readers too. *Wrong guess:* that this was rare enough. Runners stop jobs on purpose, and a
  job that is frozen with the lock keeps its runner from applying the very lease that would thaw it. See below.
- **Files are kept by hard links.** A set of tables is a folder, pinned by `flock`. One folder of tables with a list
  of those in use would need a lock between whoever publishes and whoever deletes, and its holder could be stopped.
- **Every other lock only saves work**, and is ignored once the work is overdue or its holder falls silent.
- **Checkouts on a machine take turns.** Jitter spreads flushes but does not shrink them: 2,000 followers at 5,500
  changes a second would need about 27 cores to tidy, and a sustained run collapsed for 20 s. They now share one turn
  for every eight cores, and a tail that nobody has indexed may grow 16-fold while it waits. This moves the work to
  after the peak, and does not remove it. A fold also waits for free disk, and for other checkouts' folds.
  One run with turns had no stall, and its p99 wait was 3.6 s instead of 21.8, but the mean rate stayed at about 960
  commits a second. It proves little: members used 8.5 of the 31 busy cores, so other work probably shared the machine,
  and the first collapse was prolonged by a livelock among combiners that was fixed separately.

### A tail with no lock

| Option | Why not |
|---|---|
| Freeze a job only outside SQLite | It does nothing for Ctrl-Z, a paused container or a stopped runner. |
| Copy the database aside when its lock is overdue | The holder wakes and writes to the old one, and everybody first waits. |
| A file for each round, published by a link | A thousand opens for a new reader, and a new file for each confirmation. |
| Seal the file, and let whoever comes next write its successor | A combiner would copy megabytes in the middle of a round. |
| **One file of appended entries, whose successor is written before the seal** | |

An append in `O_APPEND` mode is one system call, and a stop waits for its end. Each entry names the one before it, and
the first to do so counts. A killed writer or a full disk leaves a torn entry, which readers pass by looking for the
file's random mark. An entry that follows none shows damage. Damage to the very last one looks like a tear, so the copy
goes back one step, stamp and all, as it did under SQLite.

The hard part was replacing the file. With numbered files, a process that wakes late can create one that has been
deleted. A rename of a draft with a random name can happen only once. A repair has no seal to go by, so each repairer
deletes the others' drafts before its last look. A test stops each of these at every line, while another process goes
two files further.

Two runs each on ext4, with rounds of three changes, on a shared machine:

| p50 / p99 µs | SQLite | One file |
|---|---|---|
| Apply a round | 67 to 71 / 237 to 281 | 60 to 65 / 146 to 157 |
| Store a confirmation | 44 to 46 / 125 | 42 to 48 / 125 |
| `view()` with nothing new | 14 / 29 to 50 | 5 / 9 |
| A new process's first `get` over 1,000 rounds, p50 | 10,700 | 14,100 |

A new process pays for reading through the file, and no longer imports `sqlite3`.

## Queues, scans and large values

| Work | Before | Now | At ten times the size |
|---|---|---|---|
| `scan(limit=1)` on a short queue, over 381,000 pops | rising to 100 ms | 1 to 7 ms | 1 to 9 ms |
| 2,000 scans in one transaction | 5.9 s | 0.17 s | 1.6 s |
| A transaction that scans 3 million records | 743 MB | 35 MB | 36 MB |
| A writer after 200 puts of 4 MB | 660 to 790 MB | 240 MB | 280 to 430 MB throughout |

**Deletions.** Runs kept one for every record that had come and gone, until the next fold. Looking each up in the older
tables, as is done for leases and jobs, would cost a block for every scattered deletion. So only a stretch of 64 or
more is tested, by reading no more of the older tables than it has keys. What remains above is the tail. A long queue's
deletions do hide records, so a process remembers where they end, and passes them once for each new run.

**A transaction's scan** walked all of its writes, and held its whole answer. It now counts the range for its
precondition, and reads it again as the caller asks. Counting only what the caller reads would save that pass, but a
scan that is left half read would no longer guard its range.

**Large values.** *Wrong guess:* that something held on to them. Python held 80 MB, and glibc the rest, in an arena for
each thread. One arena left 235 MB and a fixed `mmap` threshold 127 MB, but those are the host program's settings. A
compaction of large values now ends with `malloc_trim`, which changes no setting. That leaves the top of each arena, so
the number of threads still counts. A snapshot's eight uploads each read their part on a thread, and the writer then kept
230 to 425 MB in six runs. With one part read at a time it has 9 threads in place of 13, and kept 240 to 275 MB in four.

## The machine's cache

Parts are named by their checksum and shared by hard links, so a second checkout takes almost no disk until it
first folds. Each restore hashes what it takes from the cache. Readers would catch damage without that, but as an
error and a repair; hashing 774 MB fits in the 0.8 s above.

## Not tested

A real power cut, and a really full disk. Tests refuse writes through `Environment.free_disk_bytes` and a file size limit.
