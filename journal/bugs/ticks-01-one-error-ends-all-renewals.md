# ticks-01: one unexpected error stops a process from renewing new leases

State: fixed

Found by: a model, by reading.

Showed: With a `MemoryError` planted for one heartbeat, another was never renewed. With one planted for a command, no
command was told of a later deadline. It was not seen on real processes.

Cause: `Renewals._tick` and `DeadlineTable._run` ended, and nothing started them again.

Fix: Each notes the error, goes on with the others, and tries again on its next pass.

Cost: None.

Test: The first two in `tests/leases/test_renewals_go_on.py`.
