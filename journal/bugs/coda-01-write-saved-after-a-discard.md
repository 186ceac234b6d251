# coda-01: a late write is called saved after `recover --discard` did without its end mark

State: fixed

Found by: a tester, a model.

Showed: On MinIO, `head` was lost while the PUTs of segments got 503s. `recover --discard` warned, and exited 0. When the
throttling ended, a writer printed "Saved", and its record was missing. 0.2.2 has this too, without `--discard`.

Cause: What is left of vault-10. Nothing shuts out that round's spare.

Fix: A [time bound](../waiting-for-spares.md#a-time-bound-in-place-of-the-mark) replaced the mark, so nothing has to be stored. Refusing
without a mark had left a store with a damaged spare beyond recovery (closer-01), and looking for the spare first only narrowed
it (seal-01).

Test: `test_a_write_is_not_called_saved_after_a_recovery_that_could_store_no_end_mark`, and the sweep beside it in
`tests/copies/test_late_spares.py`.
