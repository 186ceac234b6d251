# rows-01: a remembered alias that now leads to a clone takes writes

State: open

Found by: the author of the fix to [loss-60](loss-60-cloned-server.md), a model.

Showed: A checkout had shown a name to be an alias. The name was then pointed at a clone, and two writers won one key.

Cause: The checkout remembers an alias for good.

Fix: Nothing was tried. Each process could test it again, which needs a listed endpoint to answer.

Test: `tests/known_issues/test_open_second_stores.py`.
