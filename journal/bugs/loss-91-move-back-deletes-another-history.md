# loss-91: a move back deletes the last copy of a rolled-back history

State: fixed

Found by: a tester, a model.

Showed: After two moves, a rollback, an erasure and a recovery, a move back deleted a record that nobody had erased.

Cause: `Dropped.spares` compared only the numbers of rounds, which two histories share (purge-01).

Fix: `move` and `recover --to` delete a closed place's objects only if the store's own record of leaving it matches the
forwarding address, and the chain of its last `head`. Otherwise they stay, with the advice to erase again.

Cost: A place that 0.3.0 or an earlier release left has no such record, so it takes that second erasure.

Test: `test_going_back_keeps_a_history_that_a_rollback_cut_off`, in `tests/copies/test_departures.py`.
