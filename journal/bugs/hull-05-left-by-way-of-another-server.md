# hull-05: a place that was left by way of another server is forgotten

State: fixed

Found by: a tester, a model.

Showed: The store moved to another server and back, and the first was rolled back. After `recover`, two places took
writes.

Cause: A record under `left/` named no server, so all before a change of server were ignored.

Fix: The record lists its server's endpoints. A recovery looks at every former place on a server that the user has
named. It still asks no third server, and cannot know one whose every name changed while the store was away.

Cost: One field in each such record.

Test: `test_a_place_that_was_left_by_way_of_another_server_is_remembered`, in `tests/copies/test_departures.py`.
