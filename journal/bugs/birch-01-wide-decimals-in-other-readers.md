# birch-01: other readers round or refuse a `decimal256` column

State: fixed

Found by: the tester `birch`, a model, in one run with three sets of data.

Showed: With `[2**64, 1e-25, -3.5]`, DuckDB 2.0.1 read -3.4999999999999996 from the Parquet file. Polars 2.2.0 refused the file.

Cause: Past 38 digits `queries/arrow.py` gave `decimal256`, which those readers lack. The file itself has every digit.

Tried: Giving such a column as JSON text. It brought back [pier-03](pier-03-counters-stop-being-numbers.md): after an `add` of
`0.1 + 0.2 - 0.3`, DuckDB gave 7 as the largest of 1250000.5, 3.5 and 7. That is worse than a float's rounding, so it was undone.

Fix: Such a column is refused, and the message names CSV and JSON Lines.

Cost: One such `add` now stops a Parquet export that pyarrow would have read exactly.

Test: `test_a_column_that_other_readers_would_round_is_refused`.
