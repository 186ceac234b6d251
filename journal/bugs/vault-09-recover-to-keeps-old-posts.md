# vault-09: `recover --to` leaves erased values in the inbox of a place that the store had left

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: It said that the place's old objects were deleted, but old posts held an erased value until the next `gc`.
0.2.2 has this too.

Cause: It listed only `lineages/`.

Fix: It also deletes the posts of the same rounds. No log refers to a post, and the next collection deleted them anyway.

Cost: One more listing.

Test: `test_a_recovery_at_a_place_that_the_store_moved_from_drops_its_old_posts` (removed in 88a846b8), in
`tests/copies/test_erasure_after_recovery.py`.
