# Import and export

The target: 40 million unsorted JSON lines in 4 minutes on 8 cores, under 2 GB, as one commit that an interruption
leaves unseen and a rerun completes. Unless it says otherwise, each figure here is from one run on 8 cores of a busy
32-core machine, so differences under 10% mean nothing.

## One commit, by two routes

Forty million records do not fit in a round, and a series of commits would show half a file after Ctrl-C. So a large
import builds a snapshot and commits a reset that names it. But a reset makes every checkout download each part that
changed, and keys spread evenly touch them all: 815 MB at 40 million records, even for a few thousand lines. So a small
import is an ordinary commit.

The line lies where the records, before compression, come to a quarter of the snapshot's size. Compressed, that is about
where a checkout that is behind would stop replaying and restore. Below 1 MiB it is always a commit, so that small stores do not gather snapshots. Both routes sort into runs
first and decide afterwards, since the size of a pipe or a gzip stream is not known until its end.

## Parsing

CPU for one line of about 97 bytes:

| | Microseconds | |
|---|--:|---|
| `json.loads`, then the encoder that `put` uses | 3.99 | 160 s for the 40 million |
| msgspec decode, then msgspec encode | 0.52 | respells numbers: `1e+100` comes back as `1e100` |
| **msgspec with the value kept raw, minified, and decoded once a batch** | **0.82** | keeps the bytes |
| The same, a line at a time | 1.43 | the fallback, which finds the bad line |

The raw form costs 12 s of the 300 s of CPU, and makes export, import, export give the same bytes. It alone is not
enough of a check: it passes `1e999`, which a later read could not decode. So each batch of values is also decoded, the
way a scan would. msgspec's `decode_lines` was ruled out unmeasured, since it does not insist on one document a line,
and errors must name a line.

## The size of a chunk

18 million lines, 1.8 GB:

| Chunk | Runs | Seconds | Peak MB, all processes | Open files |
|---|---|--:|--:|--:|
| 8 MiB, all merged at once | about 210 | 21.1 | 1,385 | 232 |
| 8 MiB, with a pass that merges runs first | about 210, then 15 | 19.6 | 570 | 54 |
| **32 MiB** | about 53 | 20.0 | 1,206 | 94 |
| 96 MiB | 18 | 21.1 | 2,969 | 58 |

My guess was that an extra merging pass would cost a third more time. It cost nothing measurable: merging 15 runs is so
much cheaper than merging 210 that it pays for the pass. Small chunks with a pass also halve the memory. I kept 32 MiB
because at the design size it needs no pass, and so a third less disk; `import_chunk_bytes` is the setting to lower if
memory matters more. Above 160 runs the pass is made in any case.

Two kinds of file broke the memory budget, and neither is visible with the benchmark's records.

- **4 MB values** took 3.9 GB, as each of eight workers held a block of 64 of them. The number of runs merged at once,
  and of workers, now follows the largest value: 1.9 GB.
- **Wide CSV.** A row of 100 one-digit cells under long names grows 17-fold when it becomes an object. Chunks are now
  cut by what the names add: 0.83 GB for 600,000 such rows. This one was found by arithmetic, before it was run.

## Resuming

The usual way is to note the file's size, date and offset. That is wrong when a file is edited within the clock's
resolution or copied back with its date, and it cannot work for a pipe or for gzip. Instead each piece of work is named
by the hash of its whole input, and the rerun reads the file again. Reading and hashing is a small part of the cost, and
nothing has to be trusted or synced: a run that fails its checksum is sorted again.

The first version resumed only the sorting, which is half of the time beside the store but far less over an office link.
Now the built parts and the keys of uploaded ones are noted too. Old parts are safe to commit because a reset already
carries what others wrote since its parts were built, however long ago. Old uploads are checked against a listing, since
a bucket put back from a backup has the same lineage and lacks them. Building the parts is the one step that restarts
if it is interrupted.

That change first made the importer download all its own parts again: they had moved to the workspace, where the restore
after the commit does not look. No test noticed; the disk did, in the run of 400 million. A test now counts the downloads.

The workspace's lock was at first freed with its last reference. Reading the code showed that a rerun inside an `except`
block would find it still held by the traceback, and start from nothing. It is now released explicitly.

## Files as people save them

122 variants of one JSON Lines and one CSV sample showed one silent misread: with a space after each comma, the spaces
went into the cells, and would have gone into keys. The header now says whether a file is written that way. A header in
capitals and `41.0` in an `int` column were refused for no good reason, and NaN and a JSON array were refused without
naming the cause. Title rows above the header, decimal commas and thousands separators are still refused, by line and
value: guessing would misread some files silently. A row of totals is imported like any other.

A later round of 324 variants, over CSV, TSV, both kinds of JSON Lines, a transaction and a file of jobs, found no
misread. Three refusals did not help: a row of units was "a key must not be empty", title rows were only a missing
column, and a transaction with `NaN` was "invalid character (byte 145)". They now name the column, the fix and the line.

Of 594 public CSV files, 0.1.0 refused 47: 20 were not UTF-8, 20 had an unnamed column and 7 a repeated one. Columns now
get names. Encodings are still not guessed, because any bytes are valid in most 8-bit ones, so a wrong guess would store
wrong text in silence.

## Quotes

A TSV with `"Heavy duty shelf` in one row and `Rail 36"` two rows later imported as two rows of four, with no error.
That is valid CSV, so no strictness of the parser finds it.

| Option | Why not, or why |
|---|---|
| TSV never has quoting, as its definition says | Spreadsheets and Python's `csv` do quote it. Their line breaks would be refused, and their doubled quotes kept. |
| Refuse every cell that spans lines | Addresses and comments have them. |
| **Doubt a cell each of whose lines has a cell for every column** | Swallowed rows always look so, if they were whole rows. Prose seldom does, and there the commas have spaces after them. |

TSV whose first megabyte has such a cell, or any other stray quote, and is rectangular without quoting, is read without.
Anywhere else the file is refused with both options named, since earlier chunks have been read the other way. Two stray
quotes around rows that are themselves ragged still pass as one cell: nothing tells that from a real one.

## Repeated keys

500 rows with 7 distinct keys said "Imported 500 records". That nearly always means the wrong `--key`, so it is refused,
and a log of updates passes `--duplicates last`. The count has to be exact and come before the commit. A set of 40
million keys does not fit in the memory budget, and the fold that builds parts cannot tell a repeat from an update of a
stored record. So the sorted runs are read once more, in step, and not at all if their ranges are apart, as in an export.

This and the check for repeated fields are not free. Six million shuffled lines on 8 cores of an overloaded machine,
taking turns with 0.1.0; each cell is the median of three, and runs differ by up to a fifth:

| Seconds, and seconds of CPU | JSON Lines | 0.1.0 beside it | Quoted CSV | 0.1.0 beside it |
|---|--:|--:|--:|--:|
| First version | 14.8, 56 | 10.2, 38 | 18.2, 68 | 16.7, 54 |
| Now | 12.9, 49 | 10.2, 37 | 13.2, 54 | 15.3, 56 |

- Counting by a full merge took 0.73 microseconds a record, and by a set of each step's keys 0.37.
- Minifying each value was the largest cost of parsing, more than decoding. Values are now joined by a rare spelling of
  zero, minified at once and split there, which pays for most of the check for repeated fields.
- I guessed that sorting keys as text would beat sorting bytes, since Python has a fast path for it. It took 1.2
  microseconds a key against 1.1, and was taken out.
- A fold that adds as many records as were read proves that none was repeated, which would spare the pass. But only a
  store with no recent changes knows its count so exactly, so it would have helped the benchmark and few users.

## Export

Lines are joined from the stored bytes, and a key is escaped only if its batch has a character that needs it. The cost
is nearly all the scan's: 1.6 million records a second, with a million changes lying over the parts, in 37 MB.

## Left

- Runs of equal length put their index entries at nearly the same keys, and the fold cuts its ranges at those entries.
  So 40 million records make 244 uneven parts and not 160 even ones. It costs a join 84 requests.
- The `merging` step has no measure of progress while it builds parts.
- One process reads, gunzips, and for CSV with quotes finds the ends of rows, so more than about eight workers would wait.

## Sorting and resuming in brief

A large import is sorted by up to eight worker processes, under `.bucketlog/imports/`. It needs free disk for the parts
of the store that it touches, and for about twice the compressed size of its records, which is some 40% of a typical
file. It estimates this from a file's first 32 MiB, and stops if the disk is too small. If the disk fills later, it
raises `DiskError`, writes nothing and removes its scratch files.

When you run it again, it rereads the input, from a file or a pipe, and skips finished work. It does not sort a 32 MiB
chunk again if that chunk, its line numbers and the first chunk are unchanged. It reuses the parts that it built if the
input is unchanged and others have written little since, and does not upload those that the bucket still has.

The scratch files go when the import ends, when another large import starts in that checkout, or with the first import
or `gc` after a day. `gc` also deletes the uploads of an import that was never finished.
