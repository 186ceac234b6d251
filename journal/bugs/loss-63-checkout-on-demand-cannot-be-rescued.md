# loss-63: a checkout on demand cannot give up the only copy of saved writes

State: fixed

Found by: a tester, a model.

Showed: After the whole bucket was rolled back, a checkout on demand held five saved writes. No command gave them, and
the advice led in a circle.

Cause: An offline export demanded a whole copy, even for a kept prefix, and the snapshot that would have made it whole
was gone.

Fix: An offline export gives any range that is kept. `export --held` gives the kept prefixes and the tail. That needs an
option, since a plain export that exits with 0 must never be short.

Test: `tests/on_demand/test_on_demand_rescue.py`.
