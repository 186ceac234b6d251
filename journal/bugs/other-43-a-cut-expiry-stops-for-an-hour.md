# other-43: an expiry that is cut short stops all parting upkeep for an hour

State: fixed

Found by: a tester, a model.

Showed: With only commands running, the first `put` left part of 200,000 expired records, and later ones deleted none.

Cause: A sweep was never handed to the background process, and the note that rests a checkout's chores stopped its
sweeps too.

Fix: The background process also sweeps. The note no longer covers expiry, which keeps what it has done when it is cut
short.

Cost: While a backlog lasts and no process is sweeping it, one command in 30 s takes 5 s longer. In a store with rules
of expiry, the background process lives 32 s longer.

Test: `test_an_expiry_that_is_cut_short_goes_on`, in `tests/maintenance/test_overdue_upkeep.py`.
