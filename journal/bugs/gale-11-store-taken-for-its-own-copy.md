# gale-11: `recover --to` starts a second store beside a healthy one that has unlisted its endpoint

State: fixed

Found by: the tester `gale`, a model.

Showed: With no fault and no `--force`, it exited 0 and closed nothing.

Cause: As in gale-10, the store passed for a copy. The remembered home then led back to that same place, which so
vouched for its own original.

Fix: That of gale-10. And the remembered home is followed only if it is another place.

Test: `tests/copies/test_outdated_recoverers.py`.
