# fetch-04: many reads of one collected piece fail

State: fixed

Found by: a tester, a model.

Showed: Reads that need the same bytes share a request. When it failed, each of the others counted a step and one tried again. After twelve steps the
rest gave up, and blamed the cache's size.

Fix: They share the request's error too, so all go on from the newer snapshot.

Test: `tests/on_demand/test_on_demand_changes.py`.
