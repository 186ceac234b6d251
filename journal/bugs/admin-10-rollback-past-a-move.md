# admin-10: after a rollback to before a `move`, `recover` leaves two live stores

State: fixed

Found by: a tester, a model.

Showed: The rollback opened the old prefix again, and emptied the new one. `recover` exited 0, and both places confirmed
`put --if-absent` on one key.

Cause: A recovery looked only at its own place, and a checkout did not remember where the store had been.

Fix: A checkout notes each closed place that it leaves. If one takes writes again, `recover` exits 12, and with `--to`
it takes that place's commits and closes it.

Cost: A place that does not answer costs one timeout, and is only reported, since its bucket may be long gone. A
checkout that joined after the move, or followed it with an older release, knows of no such place.

Later: A tester found a case that this fix missed: rescue-02.

Test: In `tests/copies/test_recovery_surveys.py`,
`test_a_rollback_to_before_the_store_left_a_place_does_not_leave_two_live` and the next.
