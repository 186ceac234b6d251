# loss-37: `backup` exits 0 over a damaged part

State: fixed

**Found by** the tester of use in the field, a model.

**Showed.** One bit of a backed-up part flipped on the server's disk. Later backups exited 0, and the backup could not
be joined.

**Cause.** An object older than the backup's `head` was trusted without being read. Rot changes neither date nor ETag.

**Fix.** Every backup reads every object that it needs at the target, and sends again any that fails its check.

**Cost.** Each run downloads the whole backup. With a million records and nothing new, on loopback and a busy machine,
one run took 0.8 s, against 0.3 s.

**Test.** In `tests/copies/test_backup.py`, `test_an_object_that_has_rotted_under_its_old_date_and_etag_is_sent_again`.
