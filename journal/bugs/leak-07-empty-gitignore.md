# leak-07: a join on a full disk leaves `.gitignore` empty for good

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** After a second `join`, `git add -A` took the checkout's files.

**Cause:** The file was written only if it did not exist.

**Fix:** `join` and every opening write it if it is missing or empty.

**Cost:** Two `stat` calls at each opening.

**Test:** `tests/checkout/test_folder_faults.py`, `test_a_gitignore_that_a_full_disk_left_empty_is_written_again`.
