# loss-26: `revert` undoes later writes

State: fixed

Found by: the `earlier` tester, a model.

Showed: It brought back a key that a later commit had deleted, and overwrote a key that had been changed and changed
back.

Cause: It compared values, so a later write to the same effect looked like none.

Fix: It searches the log for later writes, and a revert marks its own commits. See
[reading the past](../reading-the-past.md).

Cost: A revert may read the log, and refuses a key that was written since, even to the same effect.

Test: `test_a_key_that_someone_has_written_again_to_the_same_effect_is_theirs` and
`test_a_deletion_that_gets_in_just_before_it_stands_and_the_key_never_shows` in `tests/history/test_revert.py`.
