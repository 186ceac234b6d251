# rows-03: a power cut can lose a write's note, and so its order

State: open

Found by: a model, by reading the manual. A test then showed it.

Showed: A put was on its way when the machine lost its unsynced files. The next process found nothing to delete, and the
put then landed.

Cause: `writer/unsettled.py` never syncs the ids that are under way.

Fix: Nothing was tried. Syncing the note would fix it, and add the disk's delay to every write.

Test: `tests/known_issues/test_open_write_order.py`.
