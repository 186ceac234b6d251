# teak-05: an erasure leaves an upload that was refused after the last snapshot

State: fixed

Found by: a model that tested [files](../files.md).

Showed: `snapshot`, a `file put --if-absent` that was refused, `snapshot` and `gc --keep-history 0` left its bytes.

Cause: An erasure reaches the uploads that began by its snapshot's round. With no new commit, `snapshot` made no new one.

Fix: It makes one if any piece is named after the newest.

Test: `tests/files/test_live_files.py`.
