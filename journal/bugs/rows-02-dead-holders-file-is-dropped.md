# rows-02: a dead holder's orphans are unfenced once a machine has 1,000 holders' files

State: open

Found by: the author of [failing safe](../failing-safe.md), a model.

Showed: After 1,000 more holders had lost leases, the first one's loss was forgotten.

Cause: `holder_files._remove_old` drops the oldest files, though their orphans may live.

Fix: Nothing was tried. It could keep each file that a living process still names.

Test: `tests/known_issues/test_open_untraced_work.py`.
