# ci-06: a control call to a test store with fronts can wait for ever

State: fixed

Found by: a run of CI.

Showed: `test_store_fronts.py` timed out once, on a control call. That run's logs are gone, so which of the causes below
struck is not known. The first gives the same symptom every time.

Cause: The coordinator took any connection to the fronts' port for a worker, such as that of another test's client to a
port that had been reused, and waited for its answer. It also waited for a front that left during a call, and gave no
answer after an unexpected error. And `serve` chose two ports without holding the first, so they could be the same.

Fix: Only a connection that has said `join` is asked. A closed channel fails its calls, every error is answered, and a
port stays reserved for as long as it is used.

Test: `test_only_a_front_that_has_joined_and_is_still_there_is_waited_for` in `tests/lab/store/test_store_fronts.py`.
