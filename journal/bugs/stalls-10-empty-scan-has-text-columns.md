# stalls-10: an empty scan's Arrow columns are text

State: fixed

Found by: a tester, a model.

Showed: `pyarrow.concat_tables` refused to join its table to one with numbers in that field.

Cause: Types come from the records, and a field with no values is given `string`.

Fix: In a table with no row, fields have Arrow's null type. A first fix gave it to every column with no value, in Parquet
too, which caused [firth-02](firth-02-null-column-in-parquet.md).

Test: `test_the_table_of_an_empty_scan_can_be_joined_to_others`.
