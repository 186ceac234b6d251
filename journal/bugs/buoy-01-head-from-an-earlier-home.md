# buoy-01: a `head` from before a move back takes a write

State: fixed

Found by: a tester, a model.

Showed: A store moved away and back, and an earlier `head` was put back. `verify --bucket` passed, and two writers won
one key. So too after an emptied prefix was recovered.

Cause: The earlier spares are gone, and the anchor states no floor until an `upgrade`, or a collection that deletes a
segment.

Fix: A move raises the anchor at its target before it deletes anything there. A recovery states its checkout's round in
any anchor that it creates (kyle-01), and raises it to its own after the swap.
In case either is killed, so does whoever builds on its round.

Cost: Three requests for a move, up to six for a recovery, and up to three more trips for the next write.

Test: `tests/copies/test_heads_without_spares.py`.
