# lead-10: two joined CSV files import with their columns swapped

State: a stated limit

**Found by** a tester, a model, with no script. A developer, a model, then showed it on real processes.

**Showed.** `cat a.csv b.csv | bucketlog import - --key id` exited 0. The second file's columns were in another order, so
its people had their first and last names swapped.

**Cause.** The second header was read as a row.

**Fix.** A row that has the header's names in another order is refused. One that repeats the header as it is shifts no cell, and
is still a record, since refusing it would break imports that work. A header with other names cannot be told from a row.

**Cost.** A real row whose cells are the header's names in another order is refused too, as its bytes are the same. Rename a
column to import it.

**Test.** `test_a_second_file_with_its_columns_in_another_order_is_refused`.

The limit: A second file's header with other names is imported as a record, and its rows get the first file's names. No
fix exists, since the same bytes are a sound table. A repeated header is wrong-58. [Import and export](../../docs/import-export.md#csv-and-tsv) says so, and
`test_the_bytes_of_a_sound_table_are_read_by_the_standard` holds it.
