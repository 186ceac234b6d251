# loss-83: a former place that does not answer is taken for closed

State: fixed

Found by: a tester, a model.

Showed: After a rollback to before a move, with 503s at the old place, `recover` exited 0. Both places then confirmed
`put --if-absent` of one key.

Cause: Such a place was only mentioned in the report, since its bucket may be long gone (admin-10).

Fix: `recover` exits 12 until the place answers, or `--without` names it.

Cost: If a former bucket is deleted or denied, every later recovery needs that option.

Test: `test_a_former_place_that_is_silent_is_not_taken_for_closed`, in `tests/copies/test_waivers.py`.
