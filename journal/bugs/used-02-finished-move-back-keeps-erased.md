# used-02: a recovery that finishes a move back keeps a value that was erased as the move ran

State: fixed

Found by: a new test of interrupted moves.

Showed: One part at the new home still held the value.

Cause: The recovery would delete only if a kept `head` proved the place to be its store's, and the move had pruned that.

Fix: It spares only what the store left there before a recovery.

Test: `test_an_interrupted_move_is_finished_without_what_was_erased_as_it_ran`.
