# fences-11: a job that raises has a shared pool refuse the next job's writes

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A job failed with `LeaseLost` for the lease of the job that had made their spawned `multiprocessing.Pool`. The
fix of loss-07 caused it.

Cause: The workers inherited that lease for good.

Fix: A pool's spawned workers inherit none: each piece of work brings its own. The modules of pools are loaded with the
first lease, so that none is missed.

Cost: Those imports. For initializers, see again-05.

Later: The same harm remains with `joblib`: handed-11.

Test: `test_a_pool_outlasts_the_block_that_made_it_and_raised` in `tests/leases/test_handed_on_work.py`.
