# wrong-22: an unquoted comma shifted a row's cells

State: a stated limit

**Found by** the `clients` tester, a model.

**Showed.** Under `id,price,stock,note`, the row `2,1,250,4,` was imported with a price of 1.

**Cause.** Empty cells past the header's were dropped from any row, for files whose rows end in a delimiter.

**Fix.** They are dropped only if every row has as many as the first. A file in which every row is shifted alike cannot
be told from such a file.

**Cost.** A file in which only some rows end in a spare delimiter is refused.

**Test.** `test_an_unquoted_comma_shifts_no_cell`.

The limit: A file in which every row is shifted alike, and ends in an empty cell, is imported so. No fix exists, since
the same bytes are a sound table whose rows end in a delimiter. [Import and export](../../docs/import-export.md#csv-and-tsv) says so, and
`test_the_bytes_of_a_sound_table_are_read_by_the_standard` holds it.
