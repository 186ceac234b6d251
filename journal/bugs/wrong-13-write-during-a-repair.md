# wrong-13: a write saved during a repair drops out of the copy

State: fixed

**Found by:** the `local` tester, and again in the new state file by the `clients` tester (clients-03). Both are models.

**Showed:** An open process had read past a damaged entry, and went on appending. Another replaced the file with the
`head` that it had read earlier. Offline and default reads then gave the old value.

**Cause:** A damaged file shows the repairer no later rounds, and a round was noted as owed only if applying it had
failed.

**Fix:** Every saved write raises [the owed round](wrong-12-own-write-on-a-full-disk.md), which is kept apart from
the state. A read first catches up to it.

**Cost:** After such a repair, an offline read needs the bucket once.

**Test:** `tests/checkout/test_own_writes.py`, `test_a_write_saved_during_a_repair_is_read_afterwards`.
