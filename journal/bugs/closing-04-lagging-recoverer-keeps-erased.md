# closing-04: `recover --to` keeps erased values if its checkout slept through the erasure

State: partly fixed

Found by: a tester of the last fixes, a model.

Showed: After an erasure and a loss of `head`, a checkout that was behind recovered onto a backup, or a place that the
store had moved from. It exited 0, and the value was in objects of the live prefix. No record came back.

Cause: The fixes of operator-04 and rescue-03 took the history's start from the checkout before the salvage, and from
indexes. With `head` gone, neither shows the erasure.

Fix: The recovery also reads the trail at each of the store's other places. Only a collection leaves receipts there, and
the newest is of the round at which the history began.

Cost: One GET at each of those places. If a trail cannot be read, `recover --to` a used place needs `--discard`.

Limit: If the trail is lost too, nothing shows that there was an erasure.

Test: `test_a_recovery_in_a_checkout_that_slept_through_an_erasure_drops_only_what_was_erased`, in
`tests/copies/test_erasure_after_recovery.py`.

Later: A recovery at a backup or a former place now always says so if the older objects stay, and to erase again.

Still open: If neither the bucket nor the checkout shows the erasure, those objects keep the value until then
(rescue-03). No fix exists. Every byte that is left is the same as if there had been no erasure, and in that case the
old objects are promised to stay. The test of this is in `tests/known_issues/test_open_erasures.py`.
