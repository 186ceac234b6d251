# aspen-02: gathered submissions took a round each if some wrote nothing

State: fixed

Found by: the tester `aspen`, a model. It came with [the line](../one-line-of-writes.md), and was never released.

Showed: 100 gathered submissions took 8 to 9 s, in place of 0.5, if every other id existed or was repeated, or every other commit's own condition failed.

Cause: One that found its job waited for all earlier calls, in case one deleted it. And any conflict held the line, in case its call planned again.

Fix: It waits only behind a call that may change a job. A conflict at its own job, or at a user's key, is its last verdict, as its proposal's `stands_at` tells the judge.

Cost: Commits that write records and submit the same id in pairs still take a round for each pair, since the second must be planned again.

Test: `test_submissions_share_rounds_though_every_other_writes_nothing`, in `tests/writer/test_line.py`.
