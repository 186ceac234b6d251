# again-26: `move` and `recover` take a `head` that ends in a rival round for the log

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, `head` was put back by two commits, and a writer swapped it and was killed before its spare. `recover`
called the store healthy, and `move` went on without those commits. 0.2.2 has this too.

Cause: Both looked only for a spare after `head`, and not at whether its last round owns its own.

Fix: Before it closes the old place, a move secures the last round, as a write would. A rival stops the store.

Cost: One more request before the closing swap, on servers other than Amazon S3.

Later: `recover` also reads the last round's spare, and calls the store unhealthy if that is a rival.

Test: `test_a_move_does_not_take_a_rival_round_for_the_log` and `test_a_head_that_ends_in_a_rival_round_is_not_called_healthy`, in
`tests/copies/test_head_put_back.py`.
