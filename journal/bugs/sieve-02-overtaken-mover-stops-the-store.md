# sieve-02: a second run of a move back stopped a healthy store

State: fixed

Found by: the tester `sieve`, a model, with mixed seed 900030 of the simulation.

Showed: Two runs of `move` took the store back to a place that it had left. One finished while the other was about to
copy. The store then stopped, and asked for `recover`. No write was lost. The kind of server plays no part.

Cause: The slow run's checkout followed the store, so the `head` that it copied was already the new place's. It raised
the anchor there to the round after that one, and the live `head` looked as if it had been put back. At any other target
the swap of the backup's `head` fails first, but a forwarding address is not swapped.

Fix: After its copy, a mover looks at the old place. If that is closed, it raises no anchor and prunes nothing, and goes
on as a rerun does. If it is open, the opening comes after the copied round, however late the anchor lands.

Cost: One more read of `head` in a move, before writes are paused.

Test: `tests/copies/test_overtaken_movers.py`.
