# teak-06: an erasure beside a damaged table succeeds, and erases no file

State: fixed

Found by: a model that tested [files](../files.md).

Showed: With a kept table damaged, `gc --keep-history 0` succeeded, and left the bytes of a deleted file.

Cause: No file is deleted unless every list was read, and nothing told the erasure of that.

Fix: It fails, and says to make a full snapshot.

Test: `tests/files/test_live_files.py`.
