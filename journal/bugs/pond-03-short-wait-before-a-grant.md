# pond-03: `lock -w 1` takes 27 s if an outage begins just before its grant is sent

State: fixed

Found by: the tester `pond`, a model.

Showed: It had taken 4 s. It ended with "Nothing was written".

Cause: A regression from the fix of [inlet-05](inlet-05-short-wait-leaves-a-grant.md), which lifted the wait's limit for
the whole of the grant's commit. That begins with a read.

Fix: The limit is lifted only once the grant has an id, which it gets just before it is sent. On real processes the
command took 4.6 s.

Cost: None known. A grant that has an id still holds the call past its wait, as inlet-05 says.

Test: `test_a_short_wait_is_kept_if_an_outage_begins_just_before_its_grant_is_sent` in `tests/api/test_time_limits.py`.
