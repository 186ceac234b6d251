# teak-08: a piece that lands after an erasure stays, if a recovery follows

State: fixed

Found by: the model that built [files](../files.md), by reading.

Showed: A refused upload's piece landed after an erasure, and the store was then recovered. The erasure's second pass ended, and the piece stayed for the length of the history.

Cause: What a recovery leaves behind is spared, and the search for late uploads among that knew no pieces.

Fix: It takes the pieces from before the erasure that neither the store nor any spared snapshot or round names.

Test: `tests/files/test_copied_files.py`.
