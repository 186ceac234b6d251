# wrong-14: one flipped bit takes offline reads back past the checkout's own write

State: fixed

**Found by:** the `leads` tester, and again in the new state file by the `clients` tester (clients-04). Both are models.

**Showed:** Twenty puts were saved. After one flipped bit at the end of the state, `get --offline` gave 19.

**Cause:** Only the state held the position, and damage to its last entries cannot be told from a torn append.

**Fix:** [The owed round](wrong-12-own-write-on-a-full-disk.md) is a second witness. Telling the two apart by an
entry's length was rejected: it misses damage to the length, and a file that is cut short.

**Cost:** After such damage or a power cut, an offline read needs the bucket once. When a SQLite state is converted, the
furthest position in its raw bytes is the witness.

**Test:** `tests/checkout/test_own_writes.py`, `test_no_damage_to_the_state_file_hides_the_last_saved_write`.
