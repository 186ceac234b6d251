# other-20: rejected cached keys are never replaced by a command

State: fixed

Found by: the `connector` tester, a model.

Showed: Every command failed until the cache was emptied by hand.

Cause: A command ended before the pause between two look-ups was over, so the source was never asked.

Fix: If keys from a cache are rejected, the source is asked at once.
[clients-05](clients-05-rejected-cached-keys.md) was the same with a slow source.

Cost: None known.

Test: `test_cached_keys_that_are_rejected_are_not_used_again` and
`test_kept_keys_give_way_to_a_new_role_once_they_are_denied` in `tests/bucket/test_s3_credentials.py`;
`test_rejected_keys_from_a_cache_are_not_tried_again_while_a_slow_source_answers` in
`tests/bucket/test_s3_stale_keys.py`.
