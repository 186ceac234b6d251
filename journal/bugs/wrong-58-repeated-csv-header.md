# wrong-58: a CSV's repeated header is imported as a record

State: fixed

Found by: a tester, a model.

Showed: Two files that were joined gave the record `email`.

Cause: A second header was refused only if its order differed.

Fix: It is refused in any order.

Cost: A true row that spells its own header needs `--no-header`, or JSON Lines.

Test: `test_a_repeated_header_is_no_record` in `tests/transfer/test_import_parsing.py`.
