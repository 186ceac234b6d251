# ivy-01: a download that broke off was imported in part

State: fixed

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: `import_file(urlopen(url))` saved 5,001 of 10,000 rows, with 1234567 cut to 123.

Cause: `HTTPResponse.read(n)` gives no bytes, and no error, if the connection closes before `Content-Length` is reached.

Fix: At its end, such a response must have no bytes outstanding. A pipe still cannot tell: [lead-21](lead-21-cut-table-is-imported.md).

Test: `test_a_download_that_breaks_off_imports_nothing`, in `tests/transfer/test_import_commits.py`.
