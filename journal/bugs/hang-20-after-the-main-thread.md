# hang-20: once the main thread had ended, other threads' calls failed or hung

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** A lease was lost, a large put raised `RuntimeError`, and a feed hung.

**Cause.** Python's thread pools take no work from then on, and both slow work and the look-up of names used one.

**Fix.** Both start threads of their own.

**Cost.** None known.

**Test.** `test_other_threads_go_on_after_the_main_one_has_ended`.
