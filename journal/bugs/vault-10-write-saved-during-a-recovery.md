# vault-10: a write whose spare lands during a recovery is called saved, and is lost

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: On MinIO, a write's spare was throttled as `head` was lost, and landed while `recover` uploaded its snapshot. Both
exited 0, and no object held the value. 0.2.2 has this too.

Cause: The recovery took the next spare's name only after its swap, and ignored a round that it met there. The writer
then took the recovery's new history for an erasure, and deleted its spare.

Fix: The recovery takes that name before it opens the store. If a round has come there since its survey, it exits with 4
and says to run it again, which keeps that write. If the mark comes first, the write is not called saved. A writer keeps
a late spare whose commit a recovery jumped over, while the history begins with a recovery.

Cost: One request, and sometimes a second run. A recovery that finds `head` back takes its mark away. The mark caused
again-21, again-22 and again-25.

Test: `tests/copies/test_late_spares.py`.
