# quay-07: a plain CSV that is headed `key,value` loses apostrophes

State: fixed

Found by: the tester `quay`, a model.

Showed: `import --key key` stored the cell `'@' is missing` without its first apostrophe.

Cause: The importer guessed from the header that `export` had written the file, and took its marks off.

Fix: With `--key`, such a file is refused until `--quoting` says which it is. Always taking it for a plain one was tried
first, and left a real export's marks in its values.

Test: `test_a_csv_that_may_be_an_export_loses_no_apostrophe_unasked` in `tests/transfer/test_import_exports.py`.
