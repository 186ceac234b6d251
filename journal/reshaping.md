# Reshaping the code around its concepts

## The problem

The layers of 0.1.0 were sound, but inside them the code was cut by size. A put ran through 32 files, and a job through
64. 45 files reached through `Checkout` to its parts, and 24 type names had two or more meanings. The state on which
"saved" rests was eleven fields that four modules changed. The next work was a new write path, which had to change those.

## The options

| Option | Verdict |
|---|---|
| Rewrite | No. The protocol was right, and its tests and stored bytes were worth keeping. |
| Reshape each part when a feature next touches it | No. A failure could then come from the move or from the feature. |
| **Move and rename first, with no change of behaviour; then merge files and name the states** | Chosen. |

The first step could be checked. A simulation seed's fingerprint is a hash of every request and event with its time, and
those of seeds 0 to 999 were the same before and after the move, 620b3e3. Class names that are stored were pinned first.
The merges that followed were checked by the tests, and some by 100 fingerprints.

## The result

These count the `.py` files under `src/bucketlog`, with docstrings and blank lines.

| Commit | | Files | Lines | Median | Largest |
|---|---|--:|--:|--:|--:|
| 5550977 | The start | 252 | 26,177 | 95 | 342 |
| 620b3e3 | Moved and renamed | 254 | 26,226 | 95 | 345 |
| 198c66f | Merged, before any new feature | 202 | 25,547 | 114 | 487 |

We had hoped for about 130 files. That was planned on the 20,203 lines of 0.1.0, and fixes had added 6,000 since. The
product lost only 2.4% of its lines, while it gained docstrings.

One write's stages are now in `protocol/write_state.py`, and one read of `head` in `protocol/head_read.py`, each with no
I/O and under its argument. Import rules keep `protocol` pure, and make `checkout` the only way to the log.

*What failed:* putting every retry on one class (254f4fe) left a `del` of a missing key, which ended a runner after its
first job. It was not a pure move, so no fingerprint could vouch for it.

Earlier entries use the old names:

| Then | Now |
|---|---|
| `log/` | `replica/`, `writer/` and `checkout/` |
| `upkeep/` | `history/`, `snapshots/`, `resets/`, `transfer/` and `maintenance/` |
| tidying; a shelf | compaction; a table set |
| the front of `head` | its header |
| a runner's seat; its skills | a slot; its capabilities |
| the simulation's mischief; its storm | faults; the fault phase |

## The command line

One table held every option, far from the code that used it. Options now stand beside their handlers. Moving the names
and summaries there too would make `--help` import every command, which took about 50 ms without cached bytecode. So
that one list stays central. Only `completion` imports them all. Every help page and completion script is byte for byte
the same.

Start-up did not change. The quickest of 60 interleaved runs of `get`, on a shared machine, took 106 ms at 5550977 and
105 ms at 198c66f, and `--help` took 96 and 98 ms. 0.1.0 took 100 and 91 ms, so about 5 ms had been lost before this
work.

## The lab's lists of faults

We meant to merge three lists, and did not. Chaos runs have no kinds of their own for requests: they aim the test store's.
The test store and the simulation share most names, but one says what goes over HTTP and the other what the S3 client
makes of it, and each has kinds that the other cannot show. The simulation also draws from its list by position, so a
shared order would change what every seed does.

## Inside the packages, for 0.3.0

The rules ordered the packages, and said nothing of what lay inside them. The import graph showed eight circles there, one of
them through ten modules of `leases/`. Some words had also gained a second meaning, and the longest file had 781 lines.

| Fault | Options | Chosen |
|---|---|---|
| Circles | List each package's layers, or forbid any circle among siblings | The second, which needs no list. Three imports are excepted in `pyproject.toml`: two annotations and a factory. |
| A recovery's survey and its swap were one class | A pure plan from gathered evidence, or two classes | Two classes. The survey must apply rounds to learn what to read next, so it cannot gather first. |
| 58 files use `checkout.client` or `checkout.bucket` | A method of `Checkout` for each use, or leave it | Left. They keep objects of their own, such as heartbeats and parts, or word errors. Forwarding would add lines and hide nothing. |
| `leases/` and the watchdog both parse `/proc/PID/stat` | Share it, or leave it | Left. The watchdog runs without the package, to start quickly. |
| `AsyncDatabase`, `Checkout` and `LiveAttempt` each have about 500 lines | Mixins, or leave them | Left. Two are facades, and the third is one state machine. |

We expected to delete much, and were wrong. Searches for unused names and arguments, repeated bodies and repeated expressions
found a few lines. Two allowances for running processes of 0.2.0 went, since those cannot write to format 3. Each split adds
imports, so the product grew slightly.

*What failed:* a rename by pattern gave two local variables of the writer's driver one name. The type checker passed it, and only
reading the diff showed it.

| Then | Now |
|---|---|
| short turns | `short_switch_interval`, in `interpreter.py` |
| an errand | a `WaitingWrite`, or one of the `internal_writes` |
| `Letter`, `Exposure`, `Made`, `Asker`, `Strain` | `OutgoingPost`, `SendGuard`, `SwapResult`, `AnswerFetcher`, `Starvation` |
| `DEAF`, `GLANCE`, `JOSTLED` | `OFF`, `LIST_ONCE`, `CONTENDED` |
| `in_lanes` | `run_each` |
| `writer/lapses.py` | `writer/call/fencing.py` |

## A newcomer's trial of 0.3.0

A tester, a model that had not seen the product, built the wheel and used it against the test store, with only the README, `--help` and the messages.

| Task | First try |
|---|---|
| One checkout commits, and another shows it | Worked as printed. With a bucket name of its own, `init` failed: the README did not name the test store's bucket, and the error [blamed the credentials](bugs/advice-01-missing-bucket.md). |
| A throw-away job, a question with an index, and a mirror | Worked. Nothing in `scan`'s output shows whether it used the index, and that is still so. |
| Expiry | Worked, on a guess at `follow`, which the README had not introduced |

From the files' names and Contributing, it then placed eight changes. Four guesses named the right file: a filter operator, slower polls, a JSON-RPC method and a lease's renewal.
Three had the right folder: an option of `job list`, whose file it also guessed; when a layer is due; and a new S3 error code, for which it guessed the wrong file. Its listing was cut short, and lacked those three folders.
One was wrong: it put a CSV column in `transfer/`, but `queries/tabular.py` chooses the columns. Contributing now names the last three files.

The changelog's upgrade steps worked on a store of 0.2.3, whose export was the same afterwards. The way back did not: 0.2.3's `recover --to` from the backup reads the upgraded original, and exits with 1, even with `--force`.
It worked once the original's objects were deleted, so the changelog now gives those steps.

We had doubted that two listed fixes were bugs of 0.2.3. Both were, in that release's own simulation:

- spares-10: at a distance of 0.6 s, beside near commands, the slowest of 12 writes took 10.0, 14.4 and 10.0 s at seeds 0 to 2. It now takes 3.8, 4.5 and 4.5 s.
- spares-12: on a bucket like Amazon S3, the write was called saved and was then missing. On one like MinIO it was never called saved, so the changelog now names Amazon S3.
