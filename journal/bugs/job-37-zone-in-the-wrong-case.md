# job-37: a zone's name in the wrong case stops its schedule on Linux

State: fixed

Found by: a tester, a model.

Showed: `apply` stored the zone `utc` from a machine whose zone folder had that name, as a Mac's disk seems to. No Linux
runner could load it.

Cause: Whether a zone exists was left to the disk.

Fix: The name is looked up in `tzdata`'s own list, in any case, and stored as that spells it. Refusing it would have stopped
the files and stored schedules that work on Macs today. No Mac was used.

Test: `test_a_zone_in_the_wrong_case_is_stored_as_every_machine_knows_it`.
