# rows-02: a dead holder's orphans are unfenced once a machine has 1,000 holders' files

State: fixed

Found by: the author of [failing safe](../failing-safe.md), a model.

Showed: After 1,000 more holders had lost leases, the first one's loss was forgotten.

Cause: `holder_files._remove_old` drops the oldest files, though their orphans may live.

Fix: A file stays while the limit of any living process names its holder, or a holder below it. A program that was
started under leases is refused if the file has gone all the same. Other systems have no such limit, which is
[handed-03](handed-03-cleared-environment-escapes.md).

Cost: The holder that clears old files reads every process's limits: 37 ms for 700.

Test: `tests/leases/test_missing_holder_files.py`.
