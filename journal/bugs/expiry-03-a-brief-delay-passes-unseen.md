# expiry-03: a write that was held up for under 2 s expired early

State: fixed

Found by: the author of [expiry-01](expiry-01-a-round-that-lands-late-is-already-old.md), a model, who left it as a limit.

Showed: In the simulation, with a `keep` of 10 s, a record whose swap was held up for 0.9 to 1.8 s went 9.3 to 9.7 s after it was stored.

Cause: `Last-Modified` is in whole seconds. A round counted as late only if that second began after the time that the round allowed for.

Fix: It counts as late if that second ends after it. So every round is dated no earlier than the end of the second in which it was stored.

Cost: A record whose swap crosses into the next second goes up to a second later than before.

Limit: Only the bucket sees when a write arrives, since its writer may be dead by then. If it misdates that very write, and the write was
also held up, the age counts from when its round was built.

Test: `test_a_round_that_is_held_up_briefly_counts_from_its_storing`, in `tests/maintenance/test_expiry.py`.
