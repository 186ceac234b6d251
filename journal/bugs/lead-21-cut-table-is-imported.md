# lead-21: a table that is cut in its last cell, or at the end of a line, is imported

State: open

Found by: a model, as a [lead](../leads.md).

Showed: A price of 1250 was stored as 12, with exit 0.

Cause: The reader gets the same bytes as from a whole file, which need not end in a line break.

Fix: Nothing was tried. No fix exists, for that reason. A gzip stream shows its end, and is checked.

Test: `tests/known_issues/test_open_ambiguous_tables.py`.
