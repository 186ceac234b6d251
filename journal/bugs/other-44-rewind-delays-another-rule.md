# other-44: a rewind under one rule delays the expiry of another

State: fixed

Found by: a tester, a model.

Showed: A rewind put back records under `tests/releases/`, and one under `tests/` outlived its `keep`. It also happened
the other way round.

Cause: A rewind's note, and its reader, took a prefix for all the keys under it, though inner rules decide some of them.

Fix: A key counts only for its longest prefix, in `resets/restored.py` and in `restored_since`. The note lists every
rule that the rewind saw, so a reader can tell which keys each entry is about after the rules have changed.

Cost: A few bytes for each rule in each note.

Test: `test_a_rewind_under_one_rule_does_not_delay_another` in `tests/maintenance/test_expiry_rewinds.py`.
