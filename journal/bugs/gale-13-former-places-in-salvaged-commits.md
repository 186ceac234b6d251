# gale-13: a recovery does not look at former places that only its salvaged commits name

State: fixed

Found by: the tester `gale`, a model.

Showed: The store had moved away and back, and the other place was rolled back. After `recover`, both took writes.

Cause: Former places were read from the local copy before the salvage advanced it.

Fix: They are read again afterwards, until no more are found.

Test: `tests/copies/test_outdated_recoverers.py`.
