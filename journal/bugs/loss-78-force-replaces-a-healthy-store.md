# loss-78: `recover --force` under an unlisted name replaces the healthy store

State: fixed

Found by: a tester, a model.

Showed: In a checkout that knew the server only as `localhost`, `recover --to URL --force` ended the history and shut
every other checkout out.

Cause: With no answer from a listed endpoint, a sound `head` was taken for a clone's (alias-01). So was one under a
second name for the bucket.

Fix: `require_true_copy` lets a sound `head` at the store's own prefix be replaced only if a probe shows another place.
If the original is silent, or may not be asked, `--without` must name it, and it is then probed first.

Cost: Making the clone of a lost server live takes `--without ENDPOINT` besides `--force`. If the named endpoint is
alive but out of this machine's reach, the user's word stands.

Test: `test_force_spares_the_healthy_store_in_a_checkout_that_knows_only_an_unlisted_name` and the next, in
`tests/copies/test_waivers.py`.
