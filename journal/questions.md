# Filters, totals and tables

"Which of my team's tests failed?" was a loop in Python over every record: about 5 s for 4 million. The targets, for eight cores,
were 0.5 s for that filter and 0.6 s for a count and a sum by owner.

All figures are from **four** cores of a shared 32-core AMD EPYC host with a load of 90 to 160, and Python 3.11. One program's time
varied by a third from run to run. Nothing was run on eight cores. *Tests* is 4 million flat records of 145 bytes, and the code
was tuned on it. *Orders* is a million nested ones with fractions, lists and random keys, made afterwards as a check.

## The floor

For one record of *tests*, on one core:

| Work | Time |
|---|---|
| Read, check and expand its block | 0.17 to 0.22 µs |
| And split the block into keys and values | 0.26 to 0.35 µs |
| Values only, then three fields by a msgspec struct | 0.37 to 0.44 µs |

So a pass costs about 1.6 CPU-s before it compares anything, and msgspec holds the GIL. Only processes can share that. A worker takes
0.16 s to start. On four cores the floor is therefore about 0.55 s.

## The design

A pass is cut into slices of about 32,000 records. Workers get them in turn, with their share of the tail, and the caller takes the
results in key order, at most three slices ahead for each worker. One function of a batch does the rest: fields, totals, CSV or Arrow.

- **Workers last for one question.** A standing pool would save the 0.16 s, but every open database would keep eight processes. Not built.
- **They are started, and not forked,** since the caller has threads, leases and locks.
- **A worker is only a saving.** If it dies, meets damage or has over 32 MB of results, the caller reads that slice itself. So
  errors have one path, and no failure can shorten an answer.
- The fold's workers were not reused. They answer once, through a file, where a scan must stream and may stop early.

Each change by itself, from seven alternating runs, as the median and range:

| The filter on *tests* | Seconds | On *orders* |
|---|---|---|
| All conditions' fields read at once | 0.87 (0.76 to 0.98) | 0.59 |
| The first condition's, and the others' only for what is left | 0.78 (0.69 to 0.91) | 0.50 |
| And values passed over if their bytes lack the quoted text | 0.68 (0.61 to 0.77) | 0.49 |

The last is sound only if the text has one spelling, so it needs plain ASCII, and a batch with no escaped ASCII.

| Other change | Gain |
|---|---|
| A worker frees one 16 MB block at its start, so that glibc keeps its heap | 0.39 to 0.15 s of system time. In wall time, within the noise. |
| A worker joins eight batches into one result | 0.17 to 0.08 s of the caller's CPU, which is the part that more cores cannot share. Also within the noise. |
| A group is a plain tuple under its label, and not two lists | Two million groups: 33 s to 9.3 s |

A wrong guess: searching a whole block's bytes for the text. The tuned question's owner is in 3% of the records, and so in most blocks.

## Where it stands

| Seconds | 5,000 orders | *Orders* | *Tests* | 40 million tests |
|---|---|---|---|---|
| Filter: blocking; async; command | 0.010; 0.014; 0.18 | 0.47; 0.52; 0.67 | 0.71; 0.62; 0.82 | 5.8; 5.6; 5.1 |
| DuckDB 2.0.1 on JSON Lines; SQLite 3.40.1 | 0.040; 0.006 | 0.32; 0.97 | 0.44; 2.3 | Not run |
| Groups and sums: blocking; async; command | 0.012; 0.012; 0.19 | 0.60; 0.53; 0.82 | 1.07; 1.15; 1.39 | 8.6; 9.5; 11.4 |
| DuckDB; SQLite | 0.036; 0.014 | 0.24; 3.8 | 0.39; 8.0 | Not run |

Modelled for eight cores, by halving all but the start: 0.44 s for the filter, 3 s at 40 million, and 0.62 s for the groups, which just misses.
A command adds its own 0.15 s.

## Numbers

Fractions are read as `Decimal`, by a hook that is a C function. It compares exactly with an `int`, and its sums do not depend on which
worker finishes first. Floats would not do: `1e23 == 10**23` is false in Python, and the two are the same JSON number.

## Tables

Arrow needs its schema first, and records have none. A sample would lose a field that first appears late, so there is a whole pass for
the shape. That makes Arrow the slowest way to ask: two fields of *tests* reach DuckDB or Polars in 3 s. It was 4.9 s until the shape was kept, since
DuckDB asks for the stream more than once. That is also why a `Scan` gives a whole stream each time. All fields take 6.5 s to CSV or Parquet.

Parquet's writer adds its footer even after an error, so it writes to a buffer, and only a finished export passes the footer on.

Each worker then spent 0.3 s importing pyarrow, and 0.35 s more on pandas, which pyarrow imports if it can. Workers now lay out Arrow's buffers
themselves. In three alternating runs, two fields reached DuckDB in 2.3 to 2.7 s, from 2.8 to 3.4, and all fields in 5.8 to 6.8 s, from 7.3 to 9.0.
That includes taking a field from each object with no Python step, which was not timed apart. One pass would have to hold the whole table, so there are still two.

CSV could have been made lossless by marking all text that looks like JSON, but every number that was imported as text would then come out as `'42`.
At first only formulas were marked, and [an import changed the records](bugs/questions-01-importing-a-csv-export-changes-records.md).
Text is always quoted, so the quotes can give the type, and only text that spells a list or an object needs a further mark. The price is that `null`
is written out, so DuckDB needs `nullstr` for it. *Tests* took 9 s to export and 20 s to import, and came back byte for byte.

Reading Parquet was not built. It has one null for both `null` and a missing field, and rounds long fractions, so it could not give the same records.
