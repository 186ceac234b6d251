# leak-09: beside a crowd of writers, an erased value stayed in its post

State: fixed

**Found by** the `operator` and `record` testers, both models.

**Showed.** With 300 writers at work, `gc --keep-history 0` exited 0 and left the value under `inbox/`.

**Cause.** In a crowd, collection spared the last hour's posts, to leave the bucket's write limit to the writers.

**Fix.** A collection that someone asked to keep no history is an erasure, and spares none.

**Cost.** An erasure beside a crowd deletes up to 1,000 posts a second, of the bucket's 3,500 writes. Not measured.

**Test.** `test_a_crowd_of_writers_does_not_keep_a_post_from_being_erased`.
