# oncall-04: a snapshot, seal or merge that is under way uploads an erased value again

State: fixed

Found by: a tester of the operator's tools, a model, as oncall-04 for a snapshot and oncall-05 for an import.

Showed: An erasure exited 0 and left the bucket clean. Another checkout's upload then arrived with the value, and stayed
until the next collection.

Cause: Nobody deleted an upload that the log had refused, or could no longer take.

Fix: For snapshots and imports, see [lead-26](lead-26-import-revives-erased.md). A merge deletes the segments that it could not add.
A seal is taken back as a late spare is.

Cost: One small GET for a seal of rounds that are over 2 s old, and one delete for a merge that was overtaken.

Test: `tests/maintenance/test_erasure_during_uploads.py`. The merge was shown only on the virtual clock.

Limit: If the uploader ends first, or never hears that its PUT landed, the object stays until the next collection.
