# hang-02: a restore that cannot get one object never ends

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** With one segment failing, `join` and `get` outlasted any timeout.

**Cause:** Each new try counted the parts that it already held as progress, and so did the waits of `--limit-download`
and the check of an old copy.

**Fix:** Each counts once, by name, until a restore ends. A process remembers 10,000 names, so a restore that reads more
objects than that before the one that fails is still tried again.

**Cost:** None known.

**Test:** `tests/replica/test_persistence.py`, `test_a_restore_that_cannot_get_one_object_ends`.
