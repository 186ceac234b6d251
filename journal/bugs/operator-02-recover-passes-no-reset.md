# operator-02: `recover` in a checkout that is behind a reset keeps almost nothing

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** With one flipped bit in `head`, it exited 0 with 1 of 300,006 records. An import, a rewind or an earlier
recovery lay between the checkout and the history.

**Cause.** That of [loss-20](loss-20-recover-passes-resets.md).

**Fix.** The same.

**Cost.** The same.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_checkout_older_than_the_history_passes_the_reset_at_which_it_begins`.
