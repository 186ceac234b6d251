# loss-59: turning on two-way replication under open databases lost saved writes

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: Two MinIO sites began to replicate, and one writer was routed to the second. Each site accepted a swap of the
same version, and 7 of 27 confirmed writes were lost.

Cause: Only reads were searched for the mark of replication. MinIO leaves it out of a 304 and of the reply to a PUT.

Fix: `bucket/replication.py`. Except on Amazon S3, a swap is sent only if that version of `head` was seen unmarked in
the last second, and otherwise one byte of it is read first. So a replica is not written to. Replication needs
versioning, so a swap whose reply has a version id is confirmed only after another such read.

Cost: On servers other than Amazon S3, one more round trip for a swap after a second's quiet, and on a versioned bucket
one more for every swap. A 304 is checked in the same way, since a quiet reader at a replica was otherwise called current
until `head` next changed there. That is up to one more GET a second for each process that polls, and a second's delay in
noticing. `BUCKETLOG_REPLICATION` turns all of these off.

Test: `tests/bucket/test_s3_new_replication.py`, with two real sites.

Still open: In the second after replication begins, a swap is still sent unchecked, so both sites may accept one. No
client can [rule that out](../replicated-sites.md). Two confirmed writes have not been reproduced on real sites since the
fix: `test_a_swap_is_not_confirmed_if_replication_has_just_begun` shows such a swap left unconfirmed if the site marks
it. `tests/known_issues/test_open_second_stores.py` shows the rest, with scripted sites that have yet to mark anything.
