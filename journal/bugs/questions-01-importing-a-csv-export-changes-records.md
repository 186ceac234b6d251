# questions-01: importing a CSV export changes the records

State: fixed

Found by: a tester, a model.

Showed: A plain `import` of an export asked for `--key`. Given that, it stored `+1 555` with an apostrophe in front, made numbers
and lists into text, added the key as a field, and said nothing.

Fix: An export's quotes give each cell's type, and its header has bare names only for the key and for a value that is no object.
A plain `import` reads that back exactly, and refuses any other row. With `--key` cells are still text, but the apostrophes come off.

Test: `tests/queries/test_tables.py`.
