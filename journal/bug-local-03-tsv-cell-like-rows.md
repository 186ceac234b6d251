# local-03: a sound TSV whose quoted cell looked like rows was split into them

State: partly fixed

**Found by** a tester of the fixes, a model.

**Showed.** A made-up key was stored, and other cells kept their quotes. The same table as CSV is refused.

**Cause.** The doubt about such a cell counted as a stray quote, which makes a TSV's quotes text.

**Fix.** It does not if any cell escapes a quote, and the file is refused. With no such cell the file is byte for byte
one of whole rows with two stray quotes, and is read so, as the manual says.

**Cost.** None known.

**Test.** `test_a_tsv_that_escapes_its_quotes_is_refused_if_a_cell_looks_like_rows`.
`test_a_tsv_whose_quoted_cell_looks_like_rows_is_not_split` is expected to fail.
