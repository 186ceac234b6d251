# loss-84: `recover` at a zeroed address that a recovery left starts a second store

State: fixed

Found by: a tester, a model.

Showed: Both places confirmed `put --if-absent` of one key.

Cause: Only a move kept a copy of its forwarding address (salvage-09), and the copy counted only if `head` was damaged.

Fix: A recovery stores one at each place that it closes, or that an earlier try closed, before it opens the new one. An
end mark counts as a copy. Either also stops a recovery where `head` was deleted or put back.

Cost: One more PUT for each closed place.

Test: `test_no_second_store_starts_where_a_recoverys_address_is_lost`, in `tests/copies/test_waivers.py`.
