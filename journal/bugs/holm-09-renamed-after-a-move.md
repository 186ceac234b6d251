# holm-09: a recovery unlists the store's only endpoint, after a move and a renaming

State: open

Found by: the tester `holm`, a model.

Showed: A checkout from before the move recovered through the removed name. Writes through the new one then exited 12.

Cause: What gale-12 left. Since holm-01, a later home that shares no name with the remembered one is taken for another
server's.

Fix: Believing any later home caused holm-01 and holm-05. The records of departures state whether a move changed
servers. Going by those was not tried.

Test: In `tests/known_issues/test_open_second_stores.py`.
