# clients-05: rejected keys in the cache were never replaced if their source was slow

State: fixed

Found by: the `clients` tester, a model.

Showed: With a token service that took 3 s, every command exited with 7, though good keys were to be had.

Cause: Requests went on with the rejected keys during the look-up. Their denials were believed after 2 s, which ended
the command and the look-up, so the cache never changed.

Fix: If keys that may be from a cache are refused before any has worked, the source is asked at once, and requests wait
for it.

Cost: If a slow source's new keys are refused too, the command may take its whole timeout to say so.

Test: `test_rejected_keys_from_a_cache_are_not_tried_again_while_a_slow_source_answers`, in
`tests/bucket/test_s3_stale_keys.py`.
