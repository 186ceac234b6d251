# wrong-01: two 404s on the trail let a diverged checkout join

State: fixed

**Found by:** the `suspects` and `local` testers, both models.

**Showed:** `join` exited with 0, and the checkout's saved record then read as absent.

**Cause:** Two 404s or 403s counted as absence, and with no trail the copy was replaced.

**Fix:** An object is missing only if a listing lacks it too. See [false reads](../false-reads.md).

**Cost:** A real miss costs one LIST.

**Test:** `tests/checkout/test_old_checkouts.py`, `test_a_trail_that_cannot_be_read_leaves_the_copy_as_it_is`.
