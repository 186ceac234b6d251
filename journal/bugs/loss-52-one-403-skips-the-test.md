# loss-52: one 403 makes `join` skip its test of conditional writes

State: fixed

**Found by:** the `connector` tester, a model.

**Showed:** Behind a server that ignores conditions, `join` met one 403 and exited with 0. Its first put erased another
checkout's saved write.

**Cause:** A denial was taken for read-only credentials. The later check of such a checkout asked only whether it might
write, and passed on any failure but a denial. A clone's `join` tested nothing.

**Fix:** One test, in `checkout/access.py`, serves both. It takes only a 412 or a landed write as an answer, and repeats
after a denial. Every `join` runs it. A checkout that has not passed sends no write until it does.

**Cost:** Two more PUTs for a repeated `join`, and one more before a bystander's upkeep. A read-only `join` tries four
times. A checkout that an earlier release let through, and that has since written, is tested only at its next `join` or
`doctor`.

**Test:** `tests/checkout/test_denials.py`, the last four.
