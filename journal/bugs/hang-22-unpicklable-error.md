# hang-22: an error that could not be unpickled hung a process pool

State: fixed

**Found by** the `earlier` and `clients` testers, both models.

**Showed.** The pool's parent never heard of `OutcomeUnknown` or a bad line.

**Cause.** Unpickling called the class with the message alone.

**Fix.** Errors are rebuilt from their fields, with no call.

**Cost.** None known.

**Test.** `test_an_error_can_cross_to_a_pools_parent`.
