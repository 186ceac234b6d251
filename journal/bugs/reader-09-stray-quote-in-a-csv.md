# reader-09: in a CSV with an inch mark, another cell loses its quotes

State: fixed

Found by: a tester, a model.

Showed: An unquoted file with `12" single` and `"Heroes"` was imported with exit 0, and stored `Heroes`.

Cause: wrong-24's check was made only for TSV with no quote in its header.

Fix: It is made for every delimiter, unless the header has a quoted cell or spaces after its delimiters. A first fix
missed rows that end in spare delimiters, as a tester, a model, saw.

Cost: Such a file needs `--quoting`. One more pass over each chunk that has quotes. Not timed.

Test: `test_a_stray_quote_puts_the_quotes_of_other_cells_in_doubt`.
