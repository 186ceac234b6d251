# leak-06: a deleted checkout comes back open to all

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** After `git clean` during an `export`, the store was restored into a folder that all could read and git would
add.

**Cause:** Whatever wrote a file also made its parents. The new state file had closed the path through `export`, but
compaction, imports, notes and a hand-off still made the folder.

**Fix:** Only `make_folder` creates it, for `init` and `join`. A restore into a folder that was emptied first writes
`.gitignore`.

**Cost:** None known.

**Test:** `tests/checkout/test_folder_faults.py`, `test_a_checkout_that_is_deleted_while_it_is_open_stays_deleted`.
