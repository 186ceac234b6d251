# buoy-07: an unsaved write on a `head` that was put back blocks `recover`

State: partly fixed

Found by: a tester, a model.

Showed: A writer stored its spare, saw the anchor and stopped the store. Its DELETE of the spare was throttled.
`recover` then exited 10 in the checkout that had every saved write.

Cause: The spare is stored before the anchor is known, and only that DELETE takes it back.

Fix: The writer's stop notice names that spare, and a recovery passes over it.

Cost: None.

Test: `tests/copies/test_heads_without_spares.py`.

Left open in 0.4.0: If the writer is killed first, or another process stops the store, the recovery still needs `--discard`.
That is safe, and the bucket cannot settle it: a writer of release 0.3.0 leaves the same bytes after calling that write
saved.

Since [format 4](../format-4.md): Every writer reads the anchor before it reports a round. So a recovery passes over a `head` whose one new round
is a rival of a round that both its checkout and the anchor have passed. The test is in `tests/copies/test_heads_without_spares.py`.

Still open: If that round has a spare, the recovery still asks for `--discard`. A rollback of the whole bucket, one saved write, and a restore of all but `head`
leave the same objects. The test is in `tests/known_issues/test_open_spare_waits.py`.
