# race-03: a refused recovery leaves an address that leads nowhere

State: fixed

Found by: the tester `race`, a model.

Showed: `recover --to` lost to a move's end mark, and exited 4. Checkouts at the old place then exited 7, waiting for the
recovery's target, and no command mended that.

Cause: The recovery closed the old place before it read the mark, and did not undo that.

Fix: Before it refuses, it swaps the mark in for its own address, if its target holds only a backup or a reservation. A
second run does so too, if the first was killed.

Cost: Two GETs and a PUT, in that refusal.

Test: `test_a_recovery_that_loses_to_a_move_leaves_one_store`, in `tests/copies/test_former_places.py`.
