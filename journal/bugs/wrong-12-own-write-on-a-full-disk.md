# wrong-12: a write saved as the disk fills is not read in its own checkout

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** One process saved 6. Another of the same checkout read 5.

**Cause:** A round that could not be applied was noted by a new file in a new folder, and a full ext4 has no block for a
folder. The failure was ignored.

**Fix:** `owed/` now holds one empty file for good, which each saved write renames to its round. A rename takes no room,
and is a compare-and-swap. A write is refused if the file is absent and cannot be made. If the copy lacks the round and
the rename fails too, the write ends as unknown.

**Cost:** On ext4, on a busy machine: 15 µs for each round that a process saves, and 26 µs for another process's next
read. Other reads make one system call, as before.

**Test:** `tests/checkout/test_own_writes.py`, the first three, and `tests/local/test_owed_round.py`, which stops a
process at each line.
