# ci-13: three tests of crowds keep their limits only for some seeds

State: open

Found by: runs of the tests during the fix of rows-03.

Showed: While the virtual sync of a write's note gave up a turn of the loop, tests in `test_shared_posts.py`,
`test_shared_rounds.py` and `test_combining.py` failed, one with 3,538 requests. That sync was then made instant.

Cause: Each runs one seed, and its limit lies within the spread of the seeds, so any change of order can fail it. The
sync is not to blame. These are the means, with how many seeds miss the limit:

| Measure | Limit | Instant sync | Sync that yields |
|---|---|---|---|
| Posts for 300 writes of one machine | 150 | 155 (6 of 8) | 156 (7 of 8) |
| Requests for 200 writers, with no wait for spares | 3,000 | 2,979 (11 of 29) | 3,022 (15 of 29) |
| The slowest of 16 far writers of large commits | 8 s | 8.0 s (3 of 12) | 7.7 s (4 of 12) |

In the last two rows it took 2 ms. With an instant sync, seed 5 of the last took 16 s, and no large commits shared a round.

Ten real processes made 300 writes, three times each on 97efe7dd, which has no sync, and with it. They took 734 and 729
PUTs. With posts shared from a crowd of 4 instead of 320, as in the test, they took 396 and 397.

Fix: None yet. The tests should judge several seeds, by limits that come from the spread.

Test: none. Which seeds miss a limit changes with any change of timing, so none would keep failing.
