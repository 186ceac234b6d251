# wrong-24: in a TSV with an inch mark, another cell lost its quotes

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** Beside `Rail 36"`, `"Heroes"` was stored as `Heroes`.

**Cause.** Quotes counted as text only if parsing them failed, and a quote inside a cell parses.

**Fix.** Such a quote shows that they are text. If the first comes after the first MiB, and a cell has been unquoted,
the file is refused.

**Cost.** None known.

**Test.** `test_an_inch_mark_shows_that_a_tsv_files_quotes_are_text` and
`test_an_inch_mark_far_below_a_quoted_cell_is_refused`.
