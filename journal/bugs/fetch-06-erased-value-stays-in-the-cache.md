# fetch-06: an erased value stays in the machine's cache

State: fixed

Found by: a tester, a model.

Showed: A runner fetched a value and was thrown away. The value stayed in the cache after its erasure, though another checkout on the machine
had synced since. That one had joined between the snapshot and the collection, or in full after both, so its own files needed no purge.

Fix: Every first restore erases what was fetched before the history. A copy never counts as purged beyond the history that it knows.

Test: `tests/on_demand/test_on_demand_changes.py`.
