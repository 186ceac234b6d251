# questions-02: an index hides the message about a field's type

State: fixed

Found by: a tester, a model.

Showed: A filter for a number, over records that a CSV import had stored as text, found nothing and did not say why. The index's
types included those of other ranges, and of overwritten records.

Fix: After an empty answer, the range itself is read until each field has had its type, which is usually in the first block.
A field that is only missing or null is given up after about 500 records, or a rare one would cost a pass for each empty answer.

Test: `tests/queries/test_indexes.py`.
