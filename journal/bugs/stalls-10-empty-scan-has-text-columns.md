# stalls-10: an empty scan's Arrow columns are text

State: fixed

Found by: a tester, a model.

Showed: `pyarrow.concat_tables` refused to join its table to one with numbers in that field.

Cause: Types come from the records, and a field with no values is given `string`.

Fix: A field with no value has Arrow's null type. DuckDB compares that with text and numbers alike, where it refused to
add up text.

Test: `test_a_table_in_which_a_field_has_no_value_can_be_joined_to_others`.
