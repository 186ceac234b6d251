# firth-02: a folder of Parquet exports cannot be read if its first file has a column of nulls

State: fixed

Found by: the tester `firth`, a model.

Showed: DuckDB and pyarrow could not cast the later files' text to null. No release had this.

Cause: The first fix of stalls-10.

Fix: Only an Arrow table with no row has the null type.

Test: `test_a_folder_of_parquet_files_can_be_read_though_the_first_has_no_text`.
