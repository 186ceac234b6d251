# wrong-36: `export -o f.csv` writes JSON Lines

State: fixed

Found by: a tester, a model.

Showed: So did `f.parquet` and `f.jsonl.zst`, and `F.GZ` was not gzipped, though `import` goes by those names.

Fix: The names of other formats and compressions are refused, before the store is read. A list of allowed names would refuse
`backup.2027-01-31`. `.json` stays, since `mongoexport` and BigQuery use it for JSON Lines. A stream is written whatever its
name.

Test: `tests/transfer/test_export_names.py`.
