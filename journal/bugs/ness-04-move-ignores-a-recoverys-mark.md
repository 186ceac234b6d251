# ness-04: a stalled move and a recovery elsewhere both open a store

State: fixed

Found by: the tester `ness`, a model.

Showed: The move had just closed the old place, whose `head` was then lost. It and `recover --to` a third place both
exited 0, and two writers won one key.

Cause: Each took any end mark for its own.

Fix: Whoever finds the mark's name taken reads it. A move stops unless it leads to its own target. A recovery stops if it
leads to a place that the recovery has not looked at.

Cost: One GET if the name is taken.

Test: Both orders are in `tests/copies/test_recovery_evidence.py`.
