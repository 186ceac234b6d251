# loss-24: `recover --yes` drops writes that a rolled-back bucket confirmed

State: fixed

**Found by** the tester of suspected bugs, a model.

**Showed.** After a rollback, a checkout that was behind saved a put under a commit number that had been used. `recover
--yes` in the checkout that was ahead exited 0 without that put.

**Cause.** Nothing compared what a recovery had seen with what it kept. The report mentioned some of it, afterwards.

**Fix.** `recovery/left_out.py` is shown every `head`, segment and snapshot that the survey met, and again any `head` that
changes before it is replaced. If one holds a commit that the new lineage lacks, `recover` exits 10 before it writes,
unless it is given `--discard` or the operator agrees at its prompt. The two histories cannot be merged, since each was
judged on records that the other lacks. A writer that has seen nothing later still cannot know that the bucket was
rolled back, so numbers and generations can repeat until the recovery.

**Cost.** A script that is meant to discard such writes needs the new option.

**Test.** In `tests/copies/test_left_out.py`, `test_writes_since_a_rollback_are_discarded_only_on_request` and the two
after it. `tests/copies/test_chained_disasters.py` chains rollbacks, losses, rewinds, backups, moves and kills: 3 of its
40 seeds failed before, and 1,200 pass.
