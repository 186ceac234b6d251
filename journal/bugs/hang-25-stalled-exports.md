# hang-25: forty stalled exports blocked other calls

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** A large put, `jobs.list` and `get_at` neither returned nor raised.

**Cause.** All slow work shared the loop's pool of at most 32 threads.

**Fix.** Work on a user's file or stream has a thread of its own. A thread for every piece of work was tried first: see
streams-03.

**Cost.** None known.

**Test.** `test_stalled_exports_hold_up_no_other_call`.
