# rows-03: a power cut can lose a write's note, and so its order

State: fixed

Found by: a model, by reading the manual. A test then showed it.

Showed: A put was on its way when the machine lost its unsynced files. The next process found nothing to delete, and the
put then landed.

Cause: `writer/call/unsettled.py` never syncs the ids that are under way.

Fix: A swap or a post waits until its ids are synced, on a thread, so that a slow disk holds up no renewal. An abandoned
write's id leaves the note only once it is settled.

Cost: One sync for each swap or post that has a new id, and two of folders for a process's first.

Test: `tests/writer/test_late_landings.py`.
