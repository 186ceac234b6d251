# local-07: what `doctor` had left made `init` and `backup` refuse the place

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** After a denied delete or Ctrl-C, both exited 10, and `join` found no store.

**Cause.** Since the fix of other-26 it writes a probe in each folder, and any object in two of them counted as a
store's remains.

**Fix.** Probes do not count.

**Cost.** None known.

**Test.** `test_doctors_probes_do_not_keep_a_place_from_being_used`.
