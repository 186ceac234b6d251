# labels-02: a lost block's thread saves once it takes a lease of its own

State: fixed

Found by: a developer, a model, while fixing tide-06.

Showed: A block started a thread, and its lease was broken. The thread then took another lease, and its writes were
saved. A cancelled job's thread could do the same.

Cause: A write in a block was fenced only by the blocks that its thread had entered or been handed work by.

Fix: The blocks that started the thread fence it too, until they have ended with their leases held.

Cost: A shared worker or runner whose thread a lost block started is refused in its own blocks too, as it already was
outside them. Start it in `db.unfenced()`.

Test: `test_a_lost_blocks_thread_does_not_escape_by_taking_a_lease_of_its_own` in
`tests/leases/test_work_of_lost_blocks.py`.
