# ivy-03: a table whose rows end in a carriage return has its quoted ones changed too

State: fixed

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: The cells `"a\rb"` and `"a\r\nb"` were both stored with a line feed alone.

Cause: `transfer/source.py` converts such a file's line endings before anything knows where its cells are.

Fix: CRLF is no longer converted. The parser ends a row at it, and keeps it in a quoted cell.

A lone carriage return is marked as `\r\r\n`, which the parser also takes for a row's end, and is changed back in cells.

Cost: A file from an old Mac has that byte where a clean one has a line feed in a cell. Up to 0.4.0 both gave a line feed, and this
fix was once undone to keep that. [The rule](../converting-values.md) now is that quoted bytes are stored as they are.

Test: `test_a_quoted_crlf_is_kept_where_rows_end_in_a_carriage_return` and `test_a_quoted_cell_keeps_its_line_breaks`.
