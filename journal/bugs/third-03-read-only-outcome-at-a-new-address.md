# third-03: a read-only `outcome` fails once the server has a new address

State: fixed

Found by: a tester of the last fixes, a model.

Showed: With keys that only read, `outcome` of a saved write exited with 8 each time.

Cause: The test for a clone, from the fix of loss-60, has to write.

Fix: If that is denied, `outcome` goes on without it. A write is still refused until the test has run.

Cost: Such keys could be given a clone's answer, until [wrong-57](wrong-57-read-only-outcome-at-a-clone.md) was fixed.

Test: `test_keys_that_only_read_learn_an_outcome_under_another_name_for_the_server`, in `tests/copies/test_clones.py`.
