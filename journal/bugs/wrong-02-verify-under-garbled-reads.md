# wrong-02: `verify` calls a sound bucket damaged

State: fixed

**Found by:** the `earlier` tester, a model.

**Showed:** After garbled reads it advised dropping all history.

**Cause:** Four bad reads counted as damage.

**Fix:** Only bytes that match the server's own checksum do. See [false reads](../false-reads.md).

**Cost:** Where the server gives no checksum, damage is reported as unavailable.

**Test:** `tests/promises/test_false_reads.py`, `test_verify_does_not_call_a_sound_object_damaged`.
