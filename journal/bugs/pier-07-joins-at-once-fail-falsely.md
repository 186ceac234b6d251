# pier-07: joins that ran at once in one folder could fail falsely

State: fixed

Found by: a tester, a model.

Showed: Of 828 joins, six at a time, two exited with 10 for "records with no position", and one with 1 for a missing
file in `owed/`.

Cause: A join found no position, and then found the files of another that had finished meanwhile. Two joins also deleted
the same file in `owed/`.

Fix: It looks for files first, and then for the position. A file that is already gone is no error.

Cost: None.

Test: `tests/checkout/test_joins_at_once.py`.
