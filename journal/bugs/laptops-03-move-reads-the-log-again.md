# laptops-03: a move to a newer snapshot reads the log again

State: fixed

Found by: a model, studying [the large fleet](../large-fleet.md).

Showed: A copy on demand downloaded rounds that it held, if one poll had brought them with an attachment from before the snapshot.

Fix: The tail gives only the attachments of the rounds that were asked for.

Test: `tests/on_demand/test_on_demand_in_a_large_fleet.py`.
