# ci-13: three tests of crowds keep their limits only for some seeds

State: fixed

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

Fix: Each test judges six seeds. The product is unchanged. The wait for spares triples the posts, so their old limit stays for
every seed without it. A reviewer, a model, accepted the first two tests, and found the bug that is still open.

| Measure | Over 12 or 24 seeds | Now asked |
|---|---|---|
| Posts | 147 to 170, with a mean of 157 | A mean under 165. The old 150 was missed by 21 of 24 seeds. |
| Requests, with no wait | 2,391 to 3,945 | Two seeds under 3,000, four under 3,600, and all under 4,800 |
| Requests, with the wait | 4,397 to 6,231 | Twice those |
| The slowest far writer, with the wait | 4.7 to 16.4 s | Two seeds under 8 s and all under 20 s. Four share a round. |

Test: the same three.

The bug that it found: The manual promises such far writers 12 s, and 3 seeds of 30 took up to 16. A far racer that heard a large post too late to judge it gave
its writer a turn, and a guest never took the combiner's role. So nobody served the rest, and each got a round of its own. Now a guest that finds no combiner takes the role.
The slowest of those 30 seeds takes 7.3 s, and the test asks every seed to keep the promise.
