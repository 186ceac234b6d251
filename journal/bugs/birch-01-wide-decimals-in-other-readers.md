# birch-01: other readers round or refuse a `decimal256` column

State: open

Found by: the tester `birch`, a model, in one run with three sets of data.

Showed: With `[2**64, 1e-25, -3.5]`, DuckDB 2.0.1 read -3.4999999999999996 from the Parquet file. Polars 2.2.0 refused the file.

Cause: Past 38 digits `questions/arrow.py` gives `decimal256`, which those readers lack. The file itself has every digit.

Tried: No fix.

Left to try: Give such a column as text, or refuse it.

Test: none. There was no time to write one.
