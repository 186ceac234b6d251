# wrong-23: stray quotes swallowed rows of an untidy table

State: a stated limit

**Found by** the `suspects` tester, a model.

**Showed.** Two of four rows were lost, with exit 0.

**Cause.** A quoted cell's lines looked like rows only if each had exactly the header's width, and never if a space
followed each comma.

**Fix.** Spare delimiters and unnamed last columns are allowed for. Spaces after commas count as prose only if the
table's first rows have none. Swallowed rows that alone have such spaces still read as an address would.

**Cost.** A few more sound files need `--quoting double`.

**Test.** `test_stray_quotes_swallow_no_row_of_an_untidy_table`.

The limit: Stray quotes swallow rows that alone have a space after each comma. No fix exists, since the same bytes are
a sound table with an address in a cell. [Import and export](../../docs/import-export.md#csv-and-tsv) says so, and
`test_the_bytes_of_a_sound_table_are_read_by_the_standard` holds it.
