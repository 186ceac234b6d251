# Everyday operations: scans through `serve`, tables, counts, a command's start

Beside SQLite and DuckDB on three million records, five operations stood out. A scan through `serve` took 39 s where the command took 2.7,
exports took 20 to 50 times DuckDB's time, and a count 750 ms against 19. Three were made quicker, and two were left.

Figures are CPU time for a million records on one core of a very busy AMD EPYC host, before (c72ebd2c) and after, in turn. Ranges are of three runs.
Two sets of records were profiled. *Trips* (two coordinates, Unicode text, nulls, random keys) and *prices* (written like `1.50`) were made afterwards.

## A scan through `serve`

It decoded each value, made a `Record`, and encoded that. It now fills the command's template with the stored JSON, a batch at a time.

| The server's CPU, in pages of 50,000 | Before, s | After, s |
|---|---|---|
| Four fields | 5.25 to 5.80 | 1.26 to 1.35 |
| Trips | 5.97 to 6.39 | 1.47 to 1.67 |

The replies held the same values. A number now keeps its stored spelling, such as `1e-05`, as in the command.

## Tables

We guessed that the cost was making Python's objects, and that pyarrow's JSON reader would be the cure. But msgspec decodes a record in 0.5 to 0.8 µs,
and pyarrow took 0.5 to 1.3. The cost was a `Decimal` for each fraction, a test that it fits a float, and in CSV three calls for each cell of text.

- **Floats where they are exact.** A batch is decoded with floats and encoded again. If that gives the stored bytes, and no number has an exponent, each float
  is written just as its decimal would be. Any other batch gets decimals, as does a table with a decimal column.
- **CSV by columns.** A column without text, lists or objects is encoded in one call. Text that starts with a letter or digit, and has no quote, is only quoted.

| Seconds | Trips, before | After | Prices, before | After |
|---|---|---|---|---|
| CSV | 10.8 to 10.9 | 5.1 to 5.3 | 5.7 to 6.1 | 4.2 to 5.0 |
| Parquet | 8.0 to 9.0 | 4.8 to 5.1 | 3.9 | 3.8 to 4.4 |
| Arrow | 7.4 to 8.3 | 4.4 to 4.9 | 3.7 to 3.9 | 3.7 to 4.4 |

Arrow's gain on trips is that of floats alone, and CSV's on prices is that of columns alone. Every file had the same bytes as before.
A seeded test compares the two paths on awkward numbers, and fails if any of the three conditions is removed.

At first prices got a seventh slower as Arrow, since each batch failed the check. So its first 32 records are tried first. Records that seldom fail, but do in most batches,
still pay for both decodings. That includes text stored with `\u` escapes. With `fields`, fractions are still decimals.

The aims were a sixth of the time for CSV, a third for Parquet and two fifths for Arrow. They were missed: the profile is now flat, and the types need a pass of their own. Not built:

| Option | Why not |
|---|---|
| pyarrow's reader | It would save 0.4 to 2 µs of a pass. But it rounds numbers and takes text for dates, so the check above stays. It would be a second layout, and each worker would import it. |
| Decoding into a struct of the sample's fields | 1.06 µs against 1.41 for each pass, for a third path |

## A count

A part holds no deletions, and its reference has its count. So a count is the parts' sum, plus the changes above them that add a record, less those that replace one.
A part that the range cuts is read on its smaller side. With more than one change for 100 records, it makes the pass, which workers can share.

| Trips, median of five | Before, ms | After, ms |
|---|---|---|
| No changes unfolded | 400 | 0.3 |
| 100 scattered changes | 386 | 4.9 |
| 1,000 | 465 | 23 |
| 9,000 | 483 | 176 |
| 30,000, so a pass | 600 | 522 |
| Half the keys, cutting two parts | 193 | 79 |
| A sixteenth, within a part | 26 | 24 |

Each count matched the number of keys scanned. A checkout on demand still makes the pass, since it may list a part with fewer keys than its file has.
Counts in the index's pages would make the cut parts quick too, but would change the format of every table.

## Left as they were

**A command's start.** `get` takes 181 ms of CPU, and `put` 212. Python with the libraries that they need takes 82. The rest is nearly all loading 238 and 287 of our modules, at 0.4 ms each, and none
stands out. Reaching 160 ms means dropping 60 from `get`, which leases and the writer's vocabulary could give only by splitting `Checkout` and `AsyncDatabase`. A test now fails above 250 and 300.

**A filter by an index.** A thousand answers took 37 ms. Each needs a block of its own, and zstd takes 8 to 12 µs to expand one. We guessed that decoding its 64 records was the rest,
but that takes 5.4 µs, and picking out one with `unpack_item` 4.7 to 5.3. Only smaller blocks or native code would reach 25 ms.
