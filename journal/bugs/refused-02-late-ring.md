# refused-02: on SeaweedFS, `inbox/bell` is left after an erasure

State: fixed

Found by: a run of CI, once.

Showed: `inbox/bell`, which held a copy of a post, was there after `gc --keep-history 0`. With every request for the bell
traced, it repeated in 1 of 89 runs.

Cause: SeaweedFS queues overwrites of one key. Three rings timed out after 1 s. The bell was listed and deleted 7.7 s
after they were sent, and was then back. So a ring that its writer has given up can land after the erasure.

Tried: An erasure lists and deletes twice, which covers a ring that lands between the two. No wait is long enough for
every late write.

Fix: A ring now only names its post (`writer/inbox/mailbox.py`). A small post is sealed into that name, under a key that the
erasure drops. A late ring can still bring the bell back, but with nothing that can be read. Release 0.2.0 hears such
rings, as it did those of large posts, and its own still carry records.

Cost: Whoever hears a ring makes one more GET, unless the post is sealed into its name. A racer waits for it, or if it has
lost a race leaves it until it has won: 200 racers otherwise made 300 more requests. In virtual time at S3's latency, with
two loops of commands and a writer 200 ms away, a command's median write went from 108 to 151 ms, and the far writer's p90
from 1.47 to 1.60 s.

Later: The same harm came by another way: spares-02.

Test: `test_an_erasure_outlasts_a_ring_that_the_server_applies_late`, in `tests/maintenance/test_erasure.py`.
