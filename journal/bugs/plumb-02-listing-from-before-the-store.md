# plumb-02: a join that races `init` takes one false 404 for a store with no encryption

State: partly fixed

Found by: a review of [the join's reads of the traits](../six-hundred-starts.md#the-requests).

Showed: A join listed `traits` before `init` had stored it, later found `head`, and got a false 404 for `traits`. Its checkout noted no encryption,
so its writes would have only the bucket's default until one was denied.

Cause: An absence is believed when a read and a listing agree. But the listing was older than the store, so the read stood alone. By its code, the earlier join had the same gap.

Fix: After any failed look at `head` but a throttled one, the join drops that listing. That covers the usual race, in which its first look finds no store.

Left: `init` may end while the join's looks are only throttled, or between its first two requests. The server must then also give a false 404, which S3 does not.
Listing only after `head` is found would close this, but adds a trip to every cold start. Listing again after a refusal would add a request to each start in a storm.

Test: `test_a_listing_from_before_the_store_does_not_confirm_a_false_404_for_its_traits` in `tests/checkout/test_quick_joins.py`, and
`test_a_throttled_join_that_races_init_survives_a_false_404_for_the_traits` in `tests/known_issues/test_open_encryption.py`.
