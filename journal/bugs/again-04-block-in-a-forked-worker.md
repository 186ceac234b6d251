# again-04: a block in a forked pool worker handed no lease to a spawned process

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** That process overwrote the next holder's record.

**Cause.** The mark that a pool is starting a worker stayed set in the worker.

**Fix.** The forked child clears it.

**Cost.** None known.

**Test.** `test_a_lease_is_taken_and_handed_on`.
