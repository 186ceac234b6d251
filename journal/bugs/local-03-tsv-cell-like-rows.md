# local-03: a sound TSV whose quoted cell looked like rows was split into them

State: a stated limit

Found by: a tester of the fixes, a model.

Showed: A made-up key was stored, and other cells kept their quotes. The same table as CSV is refused.

Cause: The doubt about such a cell counted as a stray quote, which makes a TSV's quotes text.

First fix: It did not count if any cell escaped a quote. With no escaped quote, the file is byte for byte one of whole rows
with two stray quotes, which the manual promised to read as text. No rule can give each its own reading.

Fix: Such a file is refused until `--quoting` says which it is. A TSV's quotes are text only if its start cannot be from a
program that quotes. Two more files with two readings are refused likewise: one with both a stray and an escaped quote,
which kept its escapes, and one with a cell such as `"Heroes"` below an unquoted header, which lost its quotes. A cell that
holds a comma, a semicolon or nothing, or has a space at either end, still loses its quotes, since spreadsheets and
databases quote those.

Cost: An upgrade step for those files.

Also tried: 222 variants of small CSV, TSV and JSON Lines files, as people and spreadsheets save them, made by a script.
Each was stored as written or refused. A row of totals is a record like any other.

Test: `test_a_tsv_with_two_readings_is_refused_until_one_is_chosen`.

The limit: A TSV cell whose text is in quotes, and has a comma, loses them. No fix exists, since the same bytes are a
spreadsheet's quoting of that text. [Import and export](../../docs/import-export.md#csv-and-tsv) says so, and
`test_the_bytes_of_a_sound_table_are_read_by_the_standard` holds it.
