# trail-02: a recovery that passes an import or rewind leaves earlier rounds off the trail

State: fixed

**Found by** a tester, a model, in searching every file for an erased value. Release 0.2.3 has it too.

**Showed.** A checkout that was only a few commits behind put its copy in `kept/` after the recovery, where no erasure reaches.

**Cause.** A recovery adds its checkout's recent rounds to the trail. In passing a reset, that checkout forgot the earlier ones.

**Fix.** It keeps them.

**Test.** `test_a_recovery_that_passes_a_reset_makes_no_other_checkout_keep_its_old_copy`.
