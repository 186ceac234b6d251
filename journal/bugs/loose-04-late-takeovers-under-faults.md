# loose-04: while half of all requests fail, about one takeover in a hundred is late

State: open

Found by: a review of tests that had been loosened.

Showed: In 9 of 1,000 seeds on 0.2.1, a dead holder's lease ended up to 10 s later than the TTL and 15 s. Late seeds
remain.

Cause: The closing commit or the revocation took 10 to 21 s to get through its retries. See [loosened
tests](../loosened-tests.md).

Tried: In a fleet of thousands, watchers [no longer pause](../storms.md#a-takeover-under-refusals) after a 503. A small fleet is unchanged.

Left to try: Shorter pauses between those retries. That would make it rarer, but no bound holds for every run of random
failures.

Test: In `tests/known_issues/test_open_overruns.py`.
