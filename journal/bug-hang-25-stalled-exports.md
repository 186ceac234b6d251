# hang-25: forty stalled exports blocked other calls

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** A large put, `jobs.list` and `get_at` neither returned nor raised.

**Cause.** All slow work shared the loop's pool of at most 32 threads.

**Fix.** Each piece of it has a thread of its own.

**Cost.** A thread is started for each piece. Not measured alone.

**Test.** `test_stalled_exports_hold_up_no_other_call`.
