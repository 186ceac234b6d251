# ahead-05: `recover` refuses the plan that it has just shown

State: fixed

Found by: a model, while it tested [ahead-02](ahead-02-write-after-a-rival-round.md).

Showed: With `head` lost and several rival spares in the bucket, agreeing at the prompt ended in "The bucket has changed", though it had not.

Cause: The list of what is discarded depended on the order in which the objects had arrived.

Fix: They are judged from the highest round down.

Test: `tests/copies/test_recoveries_ahead_of_spares.py`.
