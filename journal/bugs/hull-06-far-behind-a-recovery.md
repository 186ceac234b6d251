# hull-06: a checkout that is far behind a recovery keeps a copy

State: fixed

Found by: a tester, a model.

Showed: Only `head` was lost. A checkout that was 300 writes behind made a copy in `kept/`, which no erasure reaches.

Cause: The recovery put only its own copy's last 128 rounds on the trail.

Fix: It traces the chain back through the segments that are left, and puts all of it on the trail.

Cost: A recovery reads the segments of the whole kept history, so it takes longer. That was not timed. A dry run does
not.

Test: `test_a_checkout_that_is_far_behind_keeps_no_copy`, in `tests/copies/test_proofs_of_descent.py`.
