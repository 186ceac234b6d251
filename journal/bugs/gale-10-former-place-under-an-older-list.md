# gale-10: a recovery leaves a former place open, if its rollback has unlisted the endpoint in use

State: fixed

Found by: the tester `gale`, a model.

Showed: After `endpoints --add`, a move and a rollback of both, `recover` exited 0, and two places took writes.

Cause: A place counted as live only if it took writes under the recovery's own endpoint.

Fix: It is live if its `head` lists any name that the checkout knows for that server.

Test: `tests/copies/test_outdated_recoverers.py`.
