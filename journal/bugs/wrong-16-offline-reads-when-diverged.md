# wrong-16: offline reads show records that no commit holds

State: fixed

**Found by:** the `suspects` tester, a model.

**Showed:** After `sync` had exited with 10, `get --offline` gave a record that the bucket had lost, as of a commit that
held something else.

**Cause:** Divergence only cleared the copy's confirmation, which an offline read does not ask for.

**Fix:** The state says that the copy has diverged, until the bucket next confirms it. Any read then asks the bucket.
`export --offline` is the way out, so it still gives the records, and says what they are. `status` and `top` still
describe the copy.

**Cost:** `get`, `scan` and `leases` with `--offline` no longer work on a diverged checkout. The local state has one
more field, with a default.

**Test:** `tests/checkout/test_own_writes.py`,
`test_a_checkout_that_has_diverged_gives_its_records_only_to_an_offline_export`, and the one after it.
