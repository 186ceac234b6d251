# hang-03: false 404s send a restore back to its snapshot

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** With one read in ten answering 404, `join` did not end.

**Cause:** Two 404s counted as absence, and absence starts a restore again.

**Fix:** A read goes on while a listing has the key. See [false reads](../false-reads.md). Confirmed with 135 false 404s in
one `join`, which took 2 s.

**Cost:** A real miss costs one LIST.

**Test:** `tests/replica/test_persistence.py`, `test_false_404s_do_not_send_a_restore_back_to_its_snapshot`.
