# hull-04: a refused recovery's advice leaves jobs' output behind

State: fixed

Found by: a tester, a model.

Showed: After `recover --to BACKUP` refused, the advised recovery at an empty prefix exited 0, and `job logs` then
exited 7.

Cause: The fix of loss-81 advised an empty prefix, but nothing leads a checkout of the store to its backup.

Fix: The advice gives `--output-from BACKUP`, which takes the output of the attempts that the ledger names. A backup
only reads the store, so the store cannot know its URL, and an option is needed. Any recovery elsewhere counts the
outputs that it did not find.

Cost: One more listing of `output/` at each place, if any attempt shared its output.

Test: `test_the_advice_to_recover_at_an_empty_prefix_keeps_a_backups_output`, in `tests/copies/test_job_output.py`.
