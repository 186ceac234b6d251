# apis-01: an async database that is inherited over a fork calls lost writes saved

State: fixed

Found by: the tester of the clients, a model.

Showed: Forked workers that wrote through their parent's async database were given `Saved` with one commit number, and
only one of those records was in the log.

Cause: Only the blocking database checked its process. The children shared pooled sockets, so one could read the reply
to another's swap.

Fix: The async database refuses too. So does the pool of connections itself, which covers feeds, leases and background
tasks.

Cost: None known.

Test: `test_a_forked_child_sends_nothing_through_its_parents_async_database`, in `tests/api/test_forks.py`.
