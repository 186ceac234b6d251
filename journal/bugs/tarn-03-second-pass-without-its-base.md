# tarn-03: a second pass after a recovery needs the erasure's manifest

State: open

Found by: the tester `tarn`, a model. It came with the fix of ness-08, whose leak was worse.

Showed: If that manifest was lost, the pass left a late upload and called itself finished. If MinIO could not read it, each
`gc` exited 7 until it was deleted, as the error advises.

Cause: `spared.erased_among_spared` does nothing at a place that lacks that base, and reads every manifest that it keeps.

Tried: No fix.

Test: The two `test_*_though_the_erasures_manifest_*` in `tests/known_issues/test_open_second_passes.py`, for a lost
manifest and a rotted one.
