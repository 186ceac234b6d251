# loss-38: a `move` onto a damaged backup gives a store that nobody can join

State: fixed

**Found by** the tester of open leads, a model.

**Showed.** A move onto a backup with one flipped bit exited 0. An object overwritten during a backup was also trusted
by every later one.

**Cause.** As in loss-37: objects were trusted by their dates.

**Fix.** A move reads them all back too, before it closes the old place.

**Cost.** A move that is run again after an interruption reads the whole copy while writes are paused. Not measured.

**Test.** In `tests/copies/test_backup.py`, `test_an_object_that_has_rotted_under_its_old_date_and_etag_is_sent_again`.
