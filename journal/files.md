# Files

## The problem

A value may have 4 MiB. Cut into records, 200 MB took 18 s against boto3's 1.9, and every full checkout downloaded it all.
So a file's bytes must lie in objects of their own. The danger is then that collection deletes the bytes of a saved file.

A file's record is `{"$file":{"id":"ROUND-RANDOM-COUNT","size":N,"sha256":"..."}}`, and any fields that `patch` adds after that.
Its bytes are COUNT pieces of up to 8 MiB, at `lineages/uploads/ROUND-RANDOM.N`, each with a checksum. They need no multipart upload, and no new permission.

## The rule

1. **A file is live if a kept snapshot or round names it.** `stored_log/live_files.py` alone says so, for collection, backups, moves and `verify`.
2. **Only a collector deletes one,** and only if it is not live, and is named below both the floor and the start of the history.
3. **A commit may begin to name a file in two ways,** which the judge checks against the index that it replaces:
   - It is an upload that rule 2 has not reached, and that began after the last move.
   - It is a revert or a rewind, and the commit whose records it puts back is still in the history.

So the live set of a later `head` holds only files that were live in an earlier one, or that its collector may not touch. A collector may be paused for any time.

Every other way to name a file is refused: a `put` or an import of such a record, and a patch that changes `$file`. A patch of other fields keeps the file, which the record already held.

| Case | What happens |
|---|---|
| A copied record, or an export that is imported | Refused, with advice. A copy that seemed to work, and lost its bytes in two weeks, would be worse. |
| A paused writer | Refused once rule 2 reaches its upload. It uploads again. |
| An upload that outlasts the floor's hour | It lands, since it has the length of the history. An erasure or a move makes it start again. An upload that is never committed waits as long. |
| A paused revert or rewind | `HistoryGone`, if it names a file and its commit has left the history |
| `keep`, a delete, an erasure | They only end records. The bytes go when the history does. |
| A recovery | It copies the live files to a new place, and reports those that are gone. No pattern by which it deletes old objects matches a file's name. Its second pass asks rule 1. It can go back to a dead file, so a collector looks at `head` before each 250 pieces, and stops if there has been one. That leaves [piece-01](bugs/piece-01-delete-after-a-recovery.md). |
| A history that is shorter than the upload | It fails after three tries, and says why. |
| Only throw-away runners | Rule 1 reads the bucket, and no local copy. |

## Finding the live files

Each table lists the files in its records, and its `PartRef` points to that list. Each commit's note lists the files that it begins to name, and a reset's those that it carries.
A segment's entry in the index has its oldest file's round. So a collection reads one range of each table that has files, and only the segments that name a file from before the history.
In a store with no files it reads nothing more. If any list cannot be read, no file is deleted.

A recovery and some writers list all of `lineages/`, which the first design would have filled with millions of pieces. A folder beside it would need a new permission, and a listing in every store.
So pieces sort last, and such a listing ends at the first page that has one.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A system record for each file | A rewind leaves it as it is, and every delete, expiry and import would have to end it. Checkouts on demand hold all such records. |
| Names that are hashes of the contents | A new upload could take the name of an object that a paused collector is about to delete. |
| Look up each listed object's key in the oldest snapshot | The key would be in the object's name, and so in access logs. It takes a lookup for each file. |
| Scan the records | 30 GB an hour |
| Let any value name a file, and have the judge look for a witness | It reads every value in the combiner, and an import has no witness to give. |
| **Lists in tables and notes, and two ways to begin naming a file** | Chosen |

## What building it showed

- **A quiet store never let a file go.** A base was due only after 2 MiB of log, which is about 10,000 files, and history moves only from base to base. With files, one is now due every 56 hours.
- **A revert by field could mix two files,** taking the size from one and the hash from another. A write that changes `$file` now counts as a change of the whole record.
- **A large commit's patches are applied by its writer,** and so passed the judge's check. The writer now leaves such a patch to the round.
- Each of thirteen guards was removed in turn. At first three removals passed every test, since other checks refused those stories first. The tests now aim at them.

## Measured

`tools/time_files.py`: whole processes, alternating, against MinIO on the same machine, with its data in memory. The machine's 32 cores had a load of 45 to 90, so the times scatter.
These are medians of three, with the range, and the highest peak of memory. No real S3 was timed.

| Size | `file put` | boto3 | `file get` | boto3 |
|---|---|---|---|---|
| 100 kB | 0.19 s (0.18-0.27), 37 MB | 0.33 s (0.31-0.39), 51 MB | 0.16 s (0.15-0.17), 35 MB | 0.35 s (0.32-0.35), 52 MB |
| 200 MB | 0.94 s (0.68-0.99), 136 MB | 0.75 s (0.67-0.85), 81 MB | 0.66 s (0.44-0.77), 109 MB | 0.67 s (0.65-0.67), 106 MB |
| 5 GB | 12.2 s (8.3-12.7), 179 MB | 9.0 s (8.9-16.8), 83 MB | 7.4 s (7.4-12.0), 133 MB | 9.6 s (8.0-12.7), 126 MB |

**Missed:** the aim was 1.2 times boto3, and the medians of a large `file put` are 1.25 and 1.36. It takes about 1.4 times the CPU, since each byte is hashed for the record, the signature and Content-MD5.

| Change | Gain, for `file put` |
|---|---|
| No thread allocates a piece, since glibc keeps what each thread frees | From 185-264 MB at 500 MB, to 110-115 MB at 5 GB |
| One buffer for each file, and a piece is hashed while the next is read | 5 GB took 1.5 to 1.6 times boto3's time in each pair of runs, and then 0.75 to 1.4. It costs 60 MB. |

On the test store's link of 1 MB/s and 200 ms, 45 MB went up in 56 s and down in 46 s, under a lease of 6 s that was kept. That link shares itself fairly, and a real one may not.
