# hull-07: a refused recovery's advice goes in a circle

State: fixed

Found by: a tester, a model.

Showed: After a rollback past a recovery, `recover` advised an empty prefix, and refused there in the same words.

Cause: That advice was given for any unproven `head`, also one that every recovery looks at.

Fix: It is given only if the sole such `head` is at a target to which nothing else leads.

Cost: None. That recovery still needs `--discard` (loss-81).

Test: `test_an_empty_prefix_is_not_advised_where_it_would_not_help`, in `tests/copies/test_proofs_of_descent.py`.
