# partway-02: `snapshot --full` can end unknown with the id of an empty round

State: fixed

Found by: a tester, a model, from the code.

Showed: With the errors injected, `OutcomeUnknown` named the round that makes room for a second snapshot. `outcome` would
call that saved.

Fix: It raises `Unavailable`, since no snapshot was published, and the round changes nothing.

Test: `test_the_outcome_of_the_empty_round_does_not_pass_for_the_snapshots`.
