# other-07: contended transactions got `Conflict` before their timeout

State: fixed

**Found by** the `suspects` tester, a model.

**Showed.** Of 400 on one key, 100 were refused, the first after 27.4 s of 30.

**Cause.** A tenth of the time was kept for leaving the queue.

**Fix.** They use all of it. One key still takes only so many: in a rerun on a busy machine, 350 of the 400 were saved
in time.

**Cost.** A refusal comes one commit after the timeout: 31.3 s at the latest in that run.

**Test.** `test_contended_transactions_are_refused_only_at_their_timeout`.
