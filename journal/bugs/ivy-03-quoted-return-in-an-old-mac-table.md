# ivy-03: a table whose rows end in a carriage return has its quoted ones changed too

State: open

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: The cells `"a\rb"` and `"a\r\nb"` were both stored with a line feed alone.

Cause: `transfer/source.py` converts such a file's line endings before anything knows where its cells are.

Tried: No fix. In a file from an old Mac, a cell's own line breaks are carriage returns too, and for those a line feed is the
same result as a clean file gives. To keep them, the conversion would have to follow the quotes, under each `--quoting`.

Test: In `tests/known_issues/test_open_ambiguous_tables.py`.
