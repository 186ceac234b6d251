# quay-09: a failed gzip export to a named pipe looks whole

State: fixed

Found by: the tester `quay`, a model.

Showed: An export met 500s, and the `import` that read its pipe exited with 0 after 448 of 100,000 records.

Cause: The gzip trailer was written after a failure too.

Fix: The pipe is closed first.

Test: `test_a_gzip_stream_that_fails_does_not_look_whole` in `tests/transfer/test_export_names.py`.
