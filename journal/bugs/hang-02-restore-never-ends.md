# hang-02: a restore that cannot get one object never ends

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** With one segment failing, `join` and `get` outlasted any timeout.

**Cause:** Each new try counted the parts that it already held as progress, and so did the waits of `--limit-download`
and the check of an old copy.

**Fix:** Each counts once, by name, and no name is forgotten while a catch-up is failing.

**Cost:** None known.

**Test:** `tests/replica/test_persistence.py`, `test_a_restore_that_cannot_get_one_object_ends`.
