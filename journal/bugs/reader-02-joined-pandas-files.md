# reader-02: joined CSV files with an unnamed column import with their columns swapped

State: fixed

Found by: a tester, a model.

Showed: Two files from pandas, with `,id,name,email` and `,id,email,name`, were joined and imported with exit 0. So were
headers that differed in case.

Cause: The fix to lead-10 compared a row with the made-up names, such as `column_1`, and with case.

Fix: It compares the header's own cells, with case and without. A first fix compared them only without, and a tester, a
model, found that it let `t` and `T` swap (twice-01). Another found four more spellings (final-22), so names are now also compared
with the made-up ones, and without white space, quotes, marks or spare columns. A third found that
dropping those columns hid one that had moved (seal-02), so the shorter header is padded instead.

Test: `test_a_second_header_is_known_by_its_own_cells_in_any_case`.
