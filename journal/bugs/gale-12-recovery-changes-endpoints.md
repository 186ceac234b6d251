# gale-12: a recovery in a checkout that is behind changes the store's endpoints

State: fixed

Found by: the tester `gale`, a model.

Showed: It listed a removed name again, or dropped an added one, though it had salvaged the commit that changed them.

Cause: The home was checked only before the salvage, and a record of a later home than the checkout's was ignored.

Fix: A later home's record counts, and the endpoint is checked again after the salvage.

Test: `tests/copies/test_outdated_recoverers.py`.
