# wrong-08: through a new endpoint, outcome says that nothing was written of a saved write

State: fixed

Found by: the core tester, a model.

Showed: In an outage, `outcome` by another name of the server exited 7 with "Nothing was written".

Cause: It first checks that the place is the live store, and let that check's `Unavailable` through.

Fix: That failure is now `OutcomeUnknown`.

Cost: none known.

Test: `test_outcome_is_unknown_while_it_cannot_be_told_whether_this_is_the_live_store` in
`tests/writer/test_interruptions.py`.
