# wrong-04: one listing without the anchor makes the live store a copy

State: fixed

**Found by:** the `connector` tester, a model.

**Showed:** A put through a second address was refused as not live.

**Cause:** One listing decided.

**Fix:** Two listings must agree, and a GET must confirm an absence. See [false reads](../false-reads.md).

**Cost:** One more request, where the address is not the one in `head`.

**Test:** `tests/promises/test_false_reads.py`,
`test_an_anchor_that_one_listing_leaves_out_is_still_found`.
