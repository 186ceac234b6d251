# gum-05: a checkout on demand keeps erased rounds in its state file

State: fixed

Found by: the tester `gum`, a model, in one of 60 random histories that searched each laptop's files after an erasure.

Showed: A laptop caught up once between the `snapshot` and the `gc` of an erasure. The value stayed in `state/log`, though the purge was noted as done.

Cause: That file forgets rounds a row at a time, and never past the tables' position. One catch-up had stored the value's round and the rounds after the base in one row.
Until a laptop [erased by folding](../waking.md#erasing-by-a-fold), it started again, which forgets every row. By reading, a full checkout that takes a neighbour's fold could meet the same.

Fix: If that row reaches into the tail, the purge stores the tail afresh and forgets all else.

Test: `test_it_erases_rounds_that_it_stored_together_with_later_ones`, in `tests/on_demand/test_waking.py`.
