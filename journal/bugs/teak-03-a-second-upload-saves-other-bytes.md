# teak-03: an upload that starts again saves what has replaced its file

State: fixed

Found by: a model that tested [files](../files.md).

Showed: A file was uploaded, an erasure overtook its commit, and the path was overwritten meanwhile. The call succeeded with the new bytes.

Cause: Only each single reading was checked for a change.

Fix: Every reading must find the size and date that the path had as the call began.

Test: `tests/files/test_live_files.py`.
