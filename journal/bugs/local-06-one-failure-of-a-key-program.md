# local-06: one failure of a `credential_process` failed a `put`

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It exited 7 after 2 s of its 30.

**Cause.** The fix of other-23 took the first failure for a denial.

**Fix.** A first look-up that fails runs the program once more, a second later. Reporting the first failure as one that
may pass was tried, and brought other-23 back: denials end a call early only if nothing else has failed.

**Cost.** A program that never works is reported a second later.

**Test.** `test_a_program_that_fails_once_is_asked_again_before_anything_is_denied`.
