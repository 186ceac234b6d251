# hasp-02: a repair drops lost rounds that a neighbour appends to the damaged state

State: fixed

Found by: reading, during the fix of [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md). A tester, a model, showed it in virtual time.

Showed: A process was stopped with a reply in hand, the bucket was put back, and the copy's state was damaged. A neighbour began a repair. The first woke, and showed a record from that reply.
After the repair the checkout called that record absent, where it should have raised `Diverged`.

Cause: A process that has read past the damage goes on appending. The repair looked at what was left of the file only as it began, and counted no claim of the copy's own at its switch.

Fix: The furthest state in the damaged file is a [claim](../passing-a-claim.md). If it lies beyond the repair's goal, it is owed. [hasp-04](hasp-04-append-as-a-repair-switches.md) is what this leaves.

Test: `test_rounds_that_a_neighbour_appends_to_a_state_that_a_repair_cannot_read_are_checked`, in `tests/replica/test_claims_during_a_switch.py`. All four cases failed.
