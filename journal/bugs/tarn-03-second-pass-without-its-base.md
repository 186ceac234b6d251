# tarn-03: a second pass after a recovery needs the erasure's manifest

State: partly fixed

Found by: the tester `tarn`, a model. It came with the fix of ness-08, whose leak was worse.

Showed: If that manifest was lost, the pass left a late upload and called itself finished. If MinIO could not read it, each
`gc` exited 7 until it was deleted, as the error advises.

Cause: `spared.erased_among_spared` does nothing at a place that lacks that base, and reads every manifest that it keeps.

Fix: The erasure also states its base's chain. A kept round that goes on from it proves that the history is the same.

Test: In `tests/maintenance/test_second_passes.py`.

Still open: A rotted manifest, which `tests/known_issues/test_open_second_passes.py` shows, and a lost one with no such round.
