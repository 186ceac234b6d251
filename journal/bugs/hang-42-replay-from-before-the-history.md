# hang-42: a checkout that was behind could not catch up after a killed `gc` and a move

State: fixed

Found by: a tester, a model.

Showed: `get`, `join` and `put` all failed in a store that verified.

Cause: `Routes.has_log_after` counted every round in the oldest segment. A move or a collection keeps the objects of
only those after `history_round`.

Fix: A replay starts no earlier than `history_round`.

Cost: A checkout from just before the history restores a snapshot, where it could sometimes replay.

Test: `test_a_catch_up_replays_no_round_from_before_the_history` in `tests/checkout/test_leftovers_of_others.py`.
