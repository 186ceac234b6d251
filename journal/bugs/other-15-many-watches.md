# other-15: beside 500 watches, the process's own put waits 6 s

State: fixed

Found by: the `earlier` tester, a model.

Showed: That took only large commits that none of the watches wanted.

Cause: Every watch decoded every round.

Fix: One task follows the log, and wakes the watches whose prefix a round touches. See
[watches and waits](../costs-follow-the-answer.md#watches-and-waits).

Cost: None known.

Test: `test_a_watch_sleeps_through_others_keys_and_misses_none_of_its_own` in `tests/history/test_sieve.py`.
