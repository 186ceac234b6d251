# race-04: one unreadable old segment stops `upgrade`

State: fixed

Found by: the tester `race`, a model.

Showed: The server answered 500 for a segment below the newest snapshot. `upgrade` exited 7, so a store of format 2 took
no writes from this release. The fix of loss-82 caused this. No release had it.

Cause: The search of the history for older moves passed over missing and damaged segments, but not unreadable ones.

Fix: For all three it warns that `upgrade` should be run again, and goes on.

Cost: The upgrade waits one timeout. A move after that segment stays unrecorded, as loss-82 says.

Test: `test_an_upgrade_warns_of_history_that_the_server_cannot_read`, in `tests/copies/test_former_places.py`.
