# stalls-10: an empty scan's Arrow columns are text

State: open

Found by: a tester, a model.

Showed: `pyarrow.concat_tables` refused to join its table to one with numbers in that field.

Cause: Types come from the records, and a field with no values is given `string`.

Tried: No fix.

Left to try: Give it Arrow's null type.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
