# wrong-59: a byte-order mark ends up in a key under `--encoding cp1252`

State: fixed

Found by: a tester, a model.

Showed: The first key began with three stray letters.

Cause: The mark was looked for only after decoding.

Fix: Under an encoding that is not Unicode's, a UTF-8 mark at the start of a line is refused, and so is a UTF-16 mark at
the start of the file.

Cost: None.

Test: `test_a_byte_order_mark_of_another_encoding_is_refused` in `tests/transfer/test_import_parsing.py`.
