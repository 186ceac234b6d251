# tally-01: a script that ends without `close` leaves its last write with no spare

State: fixed

Found by: the tester who recorded load, a model.

Showed: In 6 of 10 tries, with `head` and that checkout lost before the next write, `recover` lacked the last put.

Cause: On Amazon S3 the spare follows the write, and at exit only a combiner was closed.

Fix: `replica/exits.py` has the process wait for the upload as it ends. Closing the database at exit was tried first: see
owed-01.

Cost: Such a script ends a request later, or up to 2 s in an outage.

Test: `test_a_script_that_never_closes_its_database_leaves_a_spare_of_its_last_write` (removed in 1a16e835), in `tests/replica/test_spares.py`.

Later: scribe-02 and scribe-04.
