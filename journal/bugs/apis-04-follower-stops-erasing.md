# apis-04: a follower that was once short of a thread never erases again

State: fixed

Found by: a tester, a model.

Showed: `follow` was at its limit of threads for 5 s. A value that was erased afterwards stayed in its checkout.

Cause: The loops of compaction, upkeep and fetching ahead ended on `RuntimeError` or `MemoryError`, and nothing started
them again.

Fix: They outlast every `SHORTAGES` error, and try again.

Cost: None.

Test: `test_compaction_and_upkeep_go_on_after_a_spell_in_which_no_slow_work_could_start`, in
`tests/api/test_unusual_programs.py`.
