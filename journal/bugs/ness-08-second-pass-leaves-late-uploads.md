# ness-08: a second pass leaves late output, and late uploads from before a recovery

State: fixed

Found by: the tester `ness`, a model.

Showed: A killed process's upload landed after an erasure, and outlived the second pass. It was a deleted job's output, or
a snapshot's part in a store that was recovered meanwhile.

Cause: Only `gc --keep-history 0` looked at `output/`. And every other collection spares all that a recovery left behind.

Fix: The pass deletes the output of deleted jobs, except of attempts that a later recovery may have left out. Among the
spared objects it deletes those of the erased rounds to which no later manifest or segment refers.

The erasure names the manifest that it kept. At a place without that, the spared objects may be of another history, so
they are left to the recovery's own purge, with the limits of [closing-04](closing-04-lagging-recoverer-keeps-erased.md).

Cost: A listing of `output/` in each second pass. After a recovery, one of `lineages/` too, and reads of the old manifests,
and perhaps segments. Upkeep then makes the pass later, since it must first wait for its lease.

Test: The three `test_a_second_pass_*` in `tests/maintenance/test_second_passes.py`.
