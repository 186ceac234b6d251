# buoy-01: a `head` from before a move back takes a write

State: fixed

Found by: a tester, a model.

Showed: A store moved away and back, and an earlier `head` was put back. `verify --bucket` passed, and two writers won
one key. So too after an emptied prefix was recovered.

Cause: The earlier spares are gone, and the anchor states no floor until an `upgrade`, or a collection that deletes a
segment.

Fix: A move raises the anchor at its target before it deletes anything there. A recovery raises it to its checkout's
round before the swap, and to its own afterwards. In case either is killed, so does whoever builds on its round.

Cost: Three requests for a move, up to six for a recovery, and up to three more trips for the next write.

Test: `tests/copies/test_heads_without_spares.py`.
