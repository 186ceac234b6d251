# lag-01: on a slow link, an open process writes from a history that the bucket has lost

State: fixed

Found by: a tester of the fixes, a model.

Showed: In the simulation, the bucket was rolled back while a far process was cut off, and others gave its lost commit's number to another
write. Back on a slow link, its `put` with `if_version` of that number was saved, over a record that it had never seen. It should have raised `Diverged`.

Cause: A writer that is behind [posts at the position in `head`'s header](../answers.md), which is not chained to its copy. It asked only
for the same lineage, which a rollback keeps, and for one catch-up, however long ago.

Fix: Such a proposal names its `ancestors`: the round and chain of its copy, and of its process's last answer. A combiner decides it only if its recent
rounds have both. An answer now gives its round's chain, which the checkout also notes in `owed`.

| Tried first | Why it was dropped |
|---|---|
| Post ahead only if `head` was seen in the last minute | A quicker rollback still passed. |
| Let each answer stand for the copy in the next post | The copy may meanwhile advance, by a download that began before the rollback. |

Cost: A write now waits while its copy is further behind than the combiner remembers. That is 512 rounds, or for a new combiner, the rounds that its own copy still has.
In six simulated runs where each download took 8 s, no write took over 1.6 s. In six where each took 45 s, the longest took 64 to 107 s. The diverged write was sent, so it ends as `OutcomeUnknown`, which gives the divergence as its cause.

Test: `tests/writer/test_answers_after_a_rollback.py`.
