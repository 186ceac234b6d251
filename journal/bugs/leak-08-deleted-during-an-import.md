# leak-08: a value deleted during a large import outlived its erasure

State: fixed

**Found by** the `operator` tester, a model.

**Showed.** `del`, `snapshot` and `gc --keep-history 0` exited 0, and new checkouts still downloaded the value.

**Cause.** An import's snapshot is built from the records at its start, and its round carries later changes. `snapshot` took
that one for current. If the import landed after `snapshot`, `gc` kept the import's and dropped the clean one.

**Fix.** A reset's snapshot counts as outdated if its round carries any change. `snapshot` then takes a new one, and so does
an erasure that would keep it. For one that is still under way, see
[lead-26](lead-26-import-revives-erased.md).

**Cost.** One more snapshot in that case, which uploads only the parts that differ.

**Test.** `test_a_value_that_is_deleted_during_an_import_is_erased`.
