# seed-01: slow downloads can fail a job whose renewals get through

State: fixed

Found by: a fresh seed of the simulation: 830404 at 97efe7d, on demand and like MinIO.

Showed: While downloads dripped, and others imported without pause, a job's write raised `Unavailable` after 14 s. Its
timeout was 5 s.

Cause: The write was a transaction, whose one read needed a fetch of three requests, of 4.6 s each. A transaction that is
run again after each fetch looked at its timeout before running again. So it gave up as "still missing records" when it
had just got them all.

Fix: It looks at its timeout before it starts another fetch. One that still lacks records then gives up as before, and
its advice to use `get_many` now helps.

Cost: After the timeout its function runs once more.

Test: `tests/on_demand/test_slow_fetches.py`.
