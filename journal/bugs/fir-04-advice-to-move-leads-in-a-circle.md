# fir-04: `put` advises a `move` that only says to finish the move

State: fixed

Found by: the tester `fir`, a model.

Showed: A mover was killed in the race of yare-02. `put` then advised `move`, which exited 4 with "Finish that first". So it did
after a `recover --to` that had closed the old place and not opened the new one.

Cause: Such a forwarding address holds no last `head`, so only a recovery can finish it, and the refusal did not say so.

Fix: `move` names `recover --to` if the address leads to its own target, and that has not opened.

Test: `test_a_move_that_only_a_recovery_can_finish_says_so`, in `tests/copies/test_former_places.py`.
