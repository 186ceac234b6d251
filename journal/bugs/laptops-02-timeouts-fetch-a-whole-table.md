# laptops-02: timeouts make a read fetch a whole table

State: fixed

Found by: a model, studying [the large fleet](../large-fleet.md).

Showed: Three timeouts of a range made a checkout on demand download all of its object, on a link that was already full.

Fix: A range gets the longer, overlapping tries that a whole object does.

Test: `tests/on_demand/test_on_demand_in_a_large_fleet.py`.
