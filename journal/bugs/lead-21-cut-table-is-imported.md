# lead-21: a table that is cut in its last cell, or at the end of a line, is imported

State: a stated limit

Found by: a model, as a [lead](../leads.md).

Showed: A price of 1250 was stored as 12, with exit 0.

Cause: The reader gets the same bytes as from a whole file, which need not end in a line break.

Fix: Nothing was tried. No fix exists, for that reason. A gzip stream shows its end, and is checked.

Test: `test_the_bytes_of_a_sound_table_are_read_by_the_standard`. [Import and export](../../docs/import-export.md#csv-and-tsv) states the limit.
