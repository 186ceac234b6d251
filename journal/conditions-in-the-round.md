# Conditions in the round

## The problem

A tracker with twelve editors needed a transaction to claim an issue or to add a label. Transactions on one key take turns, so a label took 9 times a plain patch in that trial, and a claim 29 times.
Filters could not look inside a list or a text, nor sort, and a laptop used no index.

## What was chosen

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a condition is judged | In the round, beside `expect`, on the value before the commit. One class serves filters and the judge. | Beside the bounds, on the value after: a claim would then fail on its own patch. |
| `--if-exists` | An empty condition | `expect` with an empty prefix, which already means that: it makes the write "guarded", and such writes race and post differently. |
| Edits of lists | Inside the patch's operand | A term of their own: the rule that a key changes once in a commit, and the patching ahead of large records, would each need a second case. |
| Appending a member that is there | No change | A duplicate: two editors who add `bug` want one label, and a write that is repeated after a timeout should be harmless. |
| A refusal | Verdicts of their own | `CONFLICT`, which a writer that patched ahead takes for a wrong guess, and sends again. |
| A list in an index | An entry for each member, and one wildcard past 256 for a record | Every combination: two lists of 1,000 would make a million entries. |

## Twelve editors

`tools/time_editors.py` has all twelve change one issue at the same moment, with the `s3` latencies. These are single runs, and the real one shared a busy machine.

| Way | Virtual, 60 issues: p50, p99, mean against a patch | Twelve processes, 20 issues |
|---|---|---|
| A plain patch | 0.30 s, 0.65 s | 0.36 s, 0.84 s |
| A claim by `--if` | 0.33 s, 0.50 s, 1.02 | 0.33 s, 0.55 s, 0.94 |
| A label by `--append` | 0.31 s, 0.52 s, 1.02 | 0.36 s, 0.53 s, 0.97 |
| A claim by a transaction | 0.35 s, 0.57 s, 1.13 | 0.35 s, 0.54 s, 1.00 |
| A label by a transaction | 1.68 s, 2.97 s, 5.2 | 2.02 s, 3.57 s, 5.3 |

Each issue had exactly one winner. We did not reproduce the trial's slow claims: here a loser reads the issue again and stops, so a transaction is quick too.

## What a term may cost a round

A condition or an edit decodes every member of its record, where a merge patch passes over them. So the judge charges 64 bytes for each member before it decodes any, and sends a costly term back to be judged ahead.

Our first guess was that this was enough. But Python's hashes of numbers are predictable, and appending to a list of 20,000 multiples of 2^61 - 1 took 4.4 s. Members are now hashed by their spelling, and that takes 0.05 s.
The worst of ten such inputs now holds a round for 0.46 s of CPU, against 0.24 s for a plain patch of a record with 300,000 fields.
