# loss-39: `backup` writes among other people's files

State: fixed

**Found by** an earlier tester, a model.

**Showed.** It accepted a prefix that held objects of others.

**Cause.** It looked only for the traces of a store.

**Fix.** It came with format 2. A new place is listed whole, and may hold nothing that bucketlog did not write.

**Cost.** None known.

**Test.** In `tests/copies/test_foreign_objects.py`, `test_no_copy_is_begun_among_other_peoples_objects`.
