# fetch-03: reads that wait for fetches take every shared thread

State: fixed

Found by: a tester, a model.

Showed: With 32 async scans waiting for fetches, the process's other slow work waited until they timed out. If their parts had been collected,
the move to a newer snapshot was such work, so they failed beside a healthy bucket.

Fix: A thread leaves the shared ones before it waits for a fetch, and ends with its task.

Test: `tests/on_demand/test_on_demand_interfaces.py`.
