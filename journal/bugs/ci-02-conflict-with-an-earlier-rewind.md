# ci-02: a command's write conflicts with a rewind that came before it

State: fixed

Found by: CI's promise check, once, on a busy machine.

Showed: A job's `txn` with no precondition exited 4, "The store was rewound", though no rewind had come since it was called.
That run's files were lost, so the cause was found by reading. It gives the same error on real processes.

Cause: The runner did the command's work, on a `head` up to a second old. If the command took the write back, it kept the
lineage of that `head`, by the fix to [clients-06](clients-06-handed-write-passes-a-rewind.md).

Fix: Before a write for another process, the host reads the first bytes of `head`, and catches up if the lineage is news.

Cost: One more GET, and its round trip, for each write of a command beside an open process.
[A job of five gets and five puts](../cost-of-the-fixes.md#023-against-022) takes 0.32 s longer than in 0.2.2 at 40 ms from the bucket,
and 0.90 s longer at 200 ms. That is with 0.2.3's other fixes. Since 0.3.0 the read
[overlaps the write](../shell-jobs.md#the-read-before-each-write), and the host tells the caller what it showed.

Test: `test_a_rewind_that_its_host_had_not_heard_of_refuses_no_write` in `tests/cli/test_cli_hand_off.py`.
