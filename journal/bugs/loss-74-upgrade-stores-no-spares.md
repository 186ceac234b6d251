# loss-74: an upgraded store loses its older writes with `head`

State: fixed

Found by: a tester, a model.

Showed: After `upgrade` from format 1, `status` said that the store waits for spares. Only `head` was lost, and `recover`
kept 0 of 20 writes.

Cause: The upgrade left the spares of the unsealed rounds, and its own, to the next writer.

Fix: It stores one spare of the unsealed rounds before its swap, so a kill leaves no gap. Afterwards it confirms its own
round, as a writer does.

Cost: Two PUTs, and one more for each race that the upgrade loses.

Test: `test_every_write_outlives_head_from_the_upgrade_on`, in `tests/compatibility/test_upgrade.py`.
