# loss-25: a copy whose state is damaged passes for an empty folder

State: fixed

**Found by:** the `local` tester, and again in the new state file by the `clients` tester (clients-04b). Both are
models.

**Showed:** After one flipped bit in SQLite's log, or later in `state/log`, `join` to another store or `init` exited
with 0 and deleted the folder's records.

**Cause:** The state began as "never restored", and the first position was appended. Damage to that looked like a torn
write, and the older entry was believed.

**Fix:** Sealed tables count as records whatever the state says, unless `store.json` says that a join is under way. That
covers a converted SQLite state too. And the file now begins with the first position, so damage to it shows as damage,
and is repaired. A first attempt still wrote the empty file and then replaced it, and its one more random draw broke
three seeded tests that depend on their streams.

**Cost:** None known.

**Test:** `tests/checkout/test_folder_faults.py`,
`test_records_whose_state_has_gone_back_to_before_its_first_position_are_kept` and
`test_damage_to_a_copys_first_position_is_repaired`.
