# clients-02: `outcome` said "Saved" of a prefix delete that had done only its first step

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** `del --prefix` over a million keys exited 8. `outcome` exited 0, with 750,209 records left.

**Cause.** The first step's `OutcomeUnknown` was passed on as if it were the whole delete's.

**Fix.** An unknown step raises `Unfinished`, which says to run it again.

**Cost.** None known.

**Test.** `test_an_unknown_step_is_not_taken_for_the_whole_delete`.
