# hang-13: when the bucket's date goes back, puts end unknown for 30 s

State: fixed

Found by: the `earlier` tester, a model.

Showed: Each new command's `put` exited 8 beside busy writers.

Cause: A new process dated its post by the new date, and the combiner took it for expired by the old.

Fix: A writer counts from the later of the date and the last round's time. See
[a round's budget](../round-budget.md#dates).

Cost: None known.

Test: `test_the_stores_date_jumps_beside_busy_writers` in `tests/writer/test_fairness.py`.
