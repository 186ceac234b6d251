# local-03: a sound TSV whose quoted cell looked like rows was split into them

State: partly fixed

Found by: a tester of the fixes, a model.

Showed: A made-up key was stored, and other cells kept their quotes. The same table as CSV is refused.

Cause: The doubt about such a cell counted as a stray quote, which makes a TSV's quotes text.

Fix: It does not if any cell escapes a quote, and the file is refused.

Cost: None known.

Test: `test_a_tsv_that_escapes_its_quotes_is_refused_if_a_cell_looks_like_rows`.
`test_a_tsv_whose_quoted_cell_looks_like_rows_is_not_split` is expected to fail.

Given up: With no escaped quote, the file is byte for byte one of whole rows with two stray quotes, which every
release's manual promises to read as text. Refusing both was tried, and failed five tests of that promise, such as
`test_stray_quotes_in_tsv_are_text`. No rule can give each its own reading, and stray quotes are far commoner than tabs
inside a cell.
