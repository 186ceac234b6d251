# brook-03: a store whose last command was an older release's erasure cannot be upgraded

State: fixed

Found by: the tester `brook`, a model.

Showed: With the real 0.3.0, every `upgrade` after `gc --keep-history 0` exited 7 with a 412, so this release could not write to the store.

Cause: The collection and the upgrade both store a spare of the unsealed rounds, under one derived name. The upgrade took the name for its own alone, and the envelopes differ in their format.

Fix: That spare replaces whatever has its name.

Test: `test_the_upgrade_goes_on_though_an_older_collection_has_stored_the_same_spare`, in `tests/compatibility/test_upgrade.py`.
