# teak-07: after a move, a reader looks for a file at the old place

State: fixed

Found by: a model that tested [files](../files.md).

Showed: Another process had brought the checkout past a move. `get_file` then failed for a sound file, for as long as its own process read no `head`.

Cause: The record came from the shared copy, and the pieces from the place that this process knew.

Fix: After a missing piece it reads `head`, and tries again if that leads elsewhere.

Test: `tests/files/test_copied_files.py`.
