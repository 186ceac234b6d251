# streams-04: a first `open` after the main thread had ended failed

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It raised `RuntimeError`, and nothing was written.

**Cause.** The first fix of hang-20 imported `ThreadPoolExecutor`, which cannot be imported from then on.

**Fix.** It does without.

**Cost.** None known.

**Test.** `test_other_threads_go_on_after_the_main_one_has_ended`.
