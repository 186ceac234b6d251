# thin-03: a narrow checkout goes back in time when a join makes it full

State: fixed

Found by: a tester, a model, by reading.

Showed: While `join` downloaded every record, another process of the checkout stayed narrow and showed commit 237. Afterwards a read gave commit 116, and called a record absent that it had shown.

Cause: The switch to a full copy deleted the thin rounds, even those that were ahead of it.

Fix: They stay, so the usual rules hold: the copy answers no read until it has passed them, and must show them to be in the log. Only `--fetch-only` deletes them.

Test: `test_it_does_not_go_back_when_a_join_makes_it_full_beside_a_narrow_process`, in `tests/narrow/test_thin_rounds.py`.
