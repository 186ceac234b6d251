# tables-01: a quoted carriage return in a table's first row changes all the others

State: fixed

Found by: a tester, a model.

Showed: Each carriage return in the table's cells was stored as a line feed.

Cause: The file's first line break was taken for its line ending, even inside a quoted cell.

Fix: Quoted cells are passed over.

Test: `test_a_quoted_carriage_return_in_the_first_row_changes_no_cell`.
