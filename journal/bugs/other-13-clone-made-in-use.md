# other-13: a clone made while its checkout sorted is refused

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** `join` in a copy made by `tar` exited with 10.

**Cause:** Its state named files that `tar` had passed, and `join` took any damage for an edit.

**Fix:** A file that is absent is repaired, once the position is proved to be in the log. A file with other bytes is
still refused.

**Cost:** None known.

**Test:** `tests/checkout/test_folder_faults.py`, the two tests of a clone.
