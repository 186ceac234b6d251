# hasp-04: a repair drops a lost round that is appended just as it replaces the damaged state

State: open

Found by: a tester, a model, in fixing [hasp-02](hasp-02-rounds-gained-during-a-repair.md).

Showed: As there, but the neighbour appends after the repair's last look at the damaged file, and before the rename that replaces it. It needs a rollback, damage to the state, and a process that holds a reply from before the rollback.

Cause: Any other move swaps the state that it read the claims with. A file that cannot be read cannot be swapped, so it is replaced whole.

Why it is open: The repair would have to stop others' appends first, as by moving the file aside. A checkout with no state file would then be a new stage for every reader to know.

Test: `tests/known_issues/test_open_repairs.py`.
