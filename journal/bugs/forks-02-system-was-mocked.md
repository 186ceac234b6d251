# forks-02: `os.system` stays unfenced after a mock

State: fixed

Found by: a tester, a model.

Showed: If it was mocked during the process's first lease, later blocks' commands were not fenced.

Cause: The mock was wrapped, once, and its end put the built-in back.

Fix: A mock is left alone, and every block replaces the built-ins that have come back.

Cost: A few look-ups for each block.

Test: `test_the_work_of_a_lost_lease_is_refused` in `tests/leases/test_wrapped_library.py`.
