# laptops-04: a lasting crowd puts off layers

State: fixed

Found by: a model, studying [the large fleet](../large-fleet.md).

Showed: While 50 or more were writing, no follower that kept up looked at the index, and the combiner takes no snapshot.

Fix: They wait for calm for 30 s at most.

Test: `tests/on_demand/test_on_demand_in_a_large_fleet.py`.
