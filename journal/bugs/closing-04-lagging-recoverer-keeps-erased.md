# closing-04: `recover --to` keeps erased values if its checkout slept through the erasure

State: fixed

Found by: a tester of the last fixes, a model.

Showed: After an erasure and a loss of `head`, a checkout that was behind recovered onto a backup, or a place that the
store had moved from. It exited 0, and the value was in objects of the live prefix. No record came back.

Cause: The fixes of operator-04 and rescue-03 took the history's start from the checkout before the salvage, and from
indexes. With `head` gone, neither shows the erasure.

Fix: The recovery also reads the trail at each of the store's other places. Only a collection leaves receipts there, and
the newest is of the round at which the history began.

Cost: One GET at each of those places. If a trail cannot be read, `recover --to` a used place needs `--discard`.

Limit: If the trail is lost too, nothing shows that there was an erasure.

Test: `test_a_recovery_in_a_checkout_that_slept_through_an_erasure_drops_only_what_was_erased` (removed in 88a846b8), in
`tests/copies/test_erasure_after_recovery.py`.

Left open by 0.4.0: If neither the bucket nor the checkout showed the erasure, the place's objects kept the value. Every byte
that was left was the same as if there had been no erasure, so this entry said that no fix existed.

Closed in 0.5.0: A recovery takes no [used place](../used-places.md), so the fix above and its test are gone. The test is now
`test_a_used_place_is_refused_and_an_empty_one_gets_no_erased_value`, in `tests/copies/test_used_places.py`.
