# gale-02: a backup lacks the output of a job that is deleted while it runs

State: partly fixed

Found by: a tester, a model.

Showed: The backup exited 0, and listed the job without its output, so `verify --bucket` failed there.

Cause: It copied one `head`, but copied and pruned output by a later ledger.

Fix: It reads the ledger of the `head` that it copies. If output has gone with its job before it was copied, it goes on
to a newer `head`.

Cost: A checkout that is on demand, or has already passed that `head`, fetches the jobs' records through a scratch one.

Test: `tests/copies/test_job_output.py`.

Still open: If a job ends and is deleted during each of four passes, the backup warns, and lacks that output. Trying
without end hung it (holm-06). The test of this is in `tests/known_issues/test_open_bugs_of_copies.py`.

No backup can have it all. Let another job end, and the last be deleted, just before each read of an output arrives.
Then every `head` since the call lists a job whose output the backup cannot read, and it must copy one of them. Only
holding deletions back would help, but `job delete` must erase at once, and a backup may have keys that only read.

The tester `race`, a model, checked that by reading. It does not show that this bug has no fix: a note in the backup that the
output was deleted would let `verify --bucket` pass. That is untried, so the bug stays open.
