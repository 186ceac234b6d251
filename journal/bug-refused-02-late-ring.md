# refused-02: on SeaweedFS, `inbox/bell` is left after an erasure

State: open

**Found by** a run of CI, once.

**Showed.** `inbox/bell`, which holds a copy of a post, was there after `gc --keep-history 0`. With every request for the
bell traced, it repeated in 1 of 89 runs.

**Cause.** SeaweedFS queues overwrites of one key. Three rings timed out after 1 s. The bell was listed and deleted 7.7 s
after they were sent, and was then back, with their date and an ETag that no reply had given. So a ring that its writer has
given up can land after the erasure. The next collection removes it.

**Tried.** An erasure now lists and deletes twice, which covers a listing that stops short and a ring that lands between the
two. No wait is long enough for every late write. What is left to try: rings that only name their post, so that a late one
holds nothing. That changes the write path's protocol and timing.

**Cost.** A second listing in each erasure.

**Test.** `test_a_ring_that_lands_just_after_the_bell_is_deleted_is_erased_too` and
`test_a_listing_that_stops_short_does_not_keep_an_object_from_being_erased` hold what was fixed.
`test_a_real_server_lists_and_deletes_sealed_names` is expected to fail on SeaweedFS if the bell alone is left.
