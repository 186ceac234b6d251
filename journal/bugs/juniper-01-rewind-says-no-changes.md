# juniper-01: a rewind that undoes another said that it would change nothing

State: fixed

Found by: the tester `juniper`, a model. 0.3.0 has it too.

Showed: The prompt and `--dry-run` said "0 changes to records", and the rewind then deleted 1,000.

Cause: The count was the sum of the undone commits' own counts, and a rewind or a recovery has none.

Fix: If such a commit is among them, `resets/preview.py` builds the way back as the rewind does, and counts the records in it.

Cost: That prompt reads as much as the rewind will, so a checkout on demand first downloads every record.

Test: `tests/resets/test_rewind_preview.py`.
