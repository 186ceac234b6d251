# recover-05: on MinIO, one rotted object of a backup stops every later run

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** MinIO answers 503 for such an object, for ever, and `backup` failed each time.

**Cause.** The fix of loss-37 read each object with full patience.

**Fix.** It reads it once, and sends it again unless that gave sound bytes.

**Cost.** A read that fails by chance costs an upload.

**Test.** In `tests/copies/test_backup.py`, `test_an_object_that_the_server_no_longer_gives_is_sent_again`.
