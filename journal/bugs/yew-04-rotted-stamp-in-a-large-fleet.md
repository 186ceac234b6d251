# yew-04: a rotted outline keeps a large fleet's checkout from catching up

State: fixed

Found by: a model's review of the code, and then a test in virtual time.

Showed: Where reads are scarce, a checkout that was behind got `Unavailable` if the outline with its stamp always answered 503, as MinIO does for one that has rotted. It is new in 0.5.0.

Cause: Throttled reads of a stamp were no longer counted, so it never turned to the segment.

Fix: It turns to the segment after half of its patience, as a throttled range does.

Test: `test_a_large_fleet_waits_out_a_stamps_refusals_but_not_for_ever` in `tests/on_demand/test_waking.py`.
