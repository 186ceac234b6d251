# ivy-03: a table whose rows end in a carriage return has its quoted ones changed too

State: partly fixed

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: The cells `"a\rb"` and `"a\r\nb"` were both stored with a line feed alone.

Cause: `transfer/source.py` converts such a file's line endings before anything knows where its cells are.

Fix: CRLF is no longer converted. The parser ends a row at it, and keeps it in a quoted cell.

Still open: A quoted carriage return with no line feed after it.

Tried: Each such one became `\r\r\n`, which the parser also takes for a row's end, and was changed back in cells. That kept
it, but failed `test_how_a_file_was_saved_changes_nothing`. A file from an old Mac has those very bytes where a clean one
has a line feed in a cell, and 0.3.0 promises that line endings make no difference. No reading serves both, so such files
still give what they gave in 0.3.0.

Test: `test_a_quoted_crlf_is_kept_where_rows_end_in_a_carriage_return`. The rest is in
`tests/known_issues/test_open_ambiguous_tables.py`.
