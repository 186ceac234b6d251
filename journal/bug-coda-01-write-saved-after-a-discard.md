# coda-01: a late write is called saved after `recover --discard` did without its end mark

State: open

Found by: a tester, a model.

Showed: On MinIO, `head` was lost while the PUTs of segments got 503s. `recover --discard` warned, and exited 0. When the
throttling ended, a writer printed "Saved", and its record was missing. 0.2.2 has this too, without `--discard`.

Cause: What is left of vault-10. Nothing shuts out that round's spare.

Fix: Refusing without a mark closed this, but left a store with a damaged spare beyond recovery (closer-01). Looking for the
spare first narrowed it (seal-01). Refusing only when the error is throttling or silence was not tried, for want of time.

Test: `test_a_write_is_not_called_saved_after_a_recovery_that_did_without_its_end_mark`, expected to fail.
