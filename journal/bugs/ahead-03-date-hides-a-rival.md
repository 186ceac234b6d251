# ahead-03: a recovery passes over a rival whose objects have earlier dates

State: fixed

Found by: a model, which reproduced what had only been reasoned.

Showed: The objects of a history that had been rolled back were restored, with their dates, beside later ones. `recover` went on without their commits, and did not refuse.

Cause: Below the checkout's round, it read only the newest object and those that were dated after that round.

Fix: It reads every object, except a spare whose ETag proves it to hold a round that has been read. So an old object that cannot be read now needs `--without`.

Test: `tests/copies/test_recoveries_ahead_of_spares.py`.
