# cedar-02: `upgrade --json` lost a field

State: fixed

Found by: the tester `cedar`, a model.

Showed: `waits_needlessly` was gone, though the manual says that fields are never removed.

Cause: It was deleted with the advice to turn the wait off.

Fix: It is back, and always false.

Test: In `tests/replica/test_waiting_for_spares.py`.
