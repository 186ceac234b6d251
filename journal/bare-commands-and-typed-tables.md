# Bare commands and typed tables

[Everyday operations](everyday-operations.md) left a command's start, indexed filters and exports short of their aims, and [`tasks`](cost-of-a-call.md) was short too.
Times are CPU on one core of a shared AMD EPYC host, old and new in turn. They swing by half with its load, so each change's own gain is in instructions, by `cachegrind`.

## A command's start

Of a `get`'s 579 million instructions, Python and the libraries take 281. Nearly all the rest loads our modules, and half of those ran no function.

| Change, each added to the last | `get`: modules | Instructions | `put`: modules | Instructions |
|---|---|---|---|---|
| Before | 244 | 579 | 292 | 634 |
| A checkout with no database around it | 199 | 538 | 263 | 613 |
| No judge or pending writes for a read, and no `ctypes` | 194 | 512 | 263 | 602 |
| Restores and a mirror's labels on first use | 187 | 500 | 258 | 598 |

In three sets of eleven runs, the medians of `get` went from 156 to 163 ms to 135 to 140. Those of `put` went from 178 to 185 ms to 171 to 175.
The aim was 160, from 200 to 260 on a busier host. So `get` meets it here, but has gained only a seventh, and `put` misses it. A test allows 195 and 270 modules.

`get`, `put`, `patch`, `add` and `del` now open only a `Checkout`, and the writes put `AsyncWrites` on it. `--at`, several keys and `--prefix` need the database.

| Option | Why not |
|---|---|
| Load each part of `AsyncDatabase` on first use | Dozens of imports inside methods. And a long-lived program would load more after `pip install -U`, or with no descriptor free. |
| Load a combiner's modules only on taking the role | A crowd's first combiner would stall for them. Not measured. |
| One bundle of bytecode | A cache of our own, which must still check each source file. Not measured. |

A put needs the writer's 45 modules, and 13 that find its ancestors' leases. What is left is flat: no class or pattern of ours takes over 0.5 ms.

## Tables

Both passes made a dict of each record, encoded the batch again to check its floats, and looked at each cell's type in Python.
The earlier entry turned down a struct as a third path. With *types* on its fields it does the checking too, so it replaces the second.

- The first pass decodes a batch into the fields and types met so far. Only one that is refused is read with decimals, and teaches it more.
- Fractions stay as bytes. Up to 15 plain digits always fit a float, so only a column with longer ones is decoded for the check. CSV copies plain ones as they are.
- Lists and objects are encoded a column at a time.

*Tests* have four fields. *Orders* have six or seven, with 17-digit fractions, lists, nulls and text that needs escapes.

| Thousands of instructions a record | Tests: CSV | Arrow | Orders: CSV | Arrow |
|---|---|---|---|---|
| Before | 30.6 | 26.0 | 58.4 | 46.0 |
| The typed decoder | 19.3 | 14.3 | 40.7 | 31.2 |
| Lists by the column, and no unneeded column in the first pass | 18.7 | 13.6 | 38.4 | 25.0 |

| Seconds for a million, three runs | Tests, before | After | Orders, before | After | Aim |
|---|---|---|---|---|---|
| CSV | 3.6 to 3.8 | 2.3 to 2.4 | 7.2 to 7.3 | 4.6 to 4.8 | 2.5 |
| Parquet | 3.3 to 3.5 | 2.1 to 2.4 | 6.2 to 6.7 | 3.9 to 4.0 | 2.5 |
| Arrow | 3.2 to 3.3 | 1.9 to 2.0 | 6.0 to 6.1 | 3.6 to 3.8 | 1.5 |

The aims were for three million records on three cores, which is this much CPU only if workers cost nothing. That was not run. Arrow misses even so, as do orders.
For tests, reading the tables twice takes 0.6 s, decoding twice 0.4, and most of the rest is one Python object for each cell.

Every file had the same bytes as before. A seeded test compares the typed path with decimals, cell by cell. Of eight conditions removed in turn it missed one, the bound on
short integers, which now has its own test. Values that are no objects, and fields whose names need escapes, now always get decimals, as `fields` does.

## An index's candidates

We had guessed that only smaller blocks or native code could help. But each candidate's block was looked up again by key, put in a cache that never hit, and held with 63 others
before it was read. It is now read by its place, and used at once.

| A thousand answers: medians of 21, in three runs | Before, ms | After, ms |
|---|---|---|
| Tests | 25.0 to 26.8 | 22.9 to 24.1 |
| Orders | 30.7 to 33.2 | 26.4 to 27.3 |

The aim was 25. zstd takes 9 to 12 ms of that, and decoding the blocks 5.

## `tasks`: no change

With seeds 1 to 3 for 20 s each, one task made a round every 143, 137 and 141 ms, which is its two PUTs. With 64 a round took 179, 159 and 167 ms, for 358, 403 and 384 commits a second.
The difference is about their CPU, at 0.47 to 0.52 ms a commit, the benchmark's own included.

So calls that cost nothing would make about 457 a second, and 430 needs 0.14 ms a commit. 0.3.0 took 0.53, and the profile is flat.
SlateDB's 525 is above that ceiling. Only one PUT in a row could reach it.
