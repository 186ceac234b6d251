# again-23: a recovery that was undone beats later saved writes

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On Amazon S3, the old `head` was put back after a recovery, took three writes, and was lost again. No checkout
could recover without `--discard`, which in one that was behind dropped those writes. No release has this.

Cause: The fix for vault-05 gave a recovery's own round a spare. The next recovery took that lineage for one that had been
followed, and crossed to it before it read the spares that continue the local copy.

Fix: That fix is undone.

Cost: [vault-05](vault-05-recovery-has-no-spare.md) was open again, until lineages [stated their origins](../origins.md).

Test: `test_a_recovery_that_was_undone_before_any_write_does_not_beat_later_writes`, in
`tests/copies/test_earlier_recoveries.py`.
