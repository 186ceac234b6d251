# quay-01: `deleted` leaves out the records that the same commit writes again

State: open

Found by: a tester, a model.

Showed: A commit deleted a prefix of 10 records, and put 8 of them again. It gave `deleted: 2`. The records were right.

Cause: `writer/verdicts.py` counts the round's tombstones for keys that the request did not name. The round does not say
whether a named key had a record.

Fix: Nothing was tried. The judge could state the whole count in the round's note, if older releases do not then count
twice.

Test: `tests/known_issues/test_open_write_order.py`.
