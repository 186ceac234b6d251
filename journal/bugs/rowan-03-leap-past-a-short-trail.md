# rowan-03: `recover` can leap to a rival history though the trail is intact

State: fixed

Found by: the tester `rowan`, a model.

Showed: The first run replaced the checkout's records and exited 10. A second exited 0 without its writes, which stayed in `kept/`. 0.3.0 refused.

Cause: As larch-05, if the trail ends before the checkout's last commit and the rival's older segments are lost, or the rival has recovered.

Tried: The tester's patch closed its script. It came too late for the test suite, and is not adopted.

Fix: A gap is crossed only on proof. See [the rules of recovery](../rules-of-recovery.md).

Test: `test_a_recovery_keeps_its_checkouts_write_though_the_trail_ends_before_it`, in `tests/copies/test_gaps.py`.
