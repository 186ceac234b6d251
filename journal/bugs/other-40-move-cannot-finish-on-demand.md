# other-40: a checkout on demand cannot finish an interrupted move

State: fixed

Found by: a tester, a model.

Showed: The mover was killed after closing the old place. In a checkout on demand whose snapshot had been collected,
`move` exited 1 each time, so the store took no writes.

Cause: The move read the ledger from the local copy, which could not take a newer snapshot while both places were closed.

Fix: A move that is resumed reads the ledger at the handover's own `head`. Unless the checkout has exactly those records,
it fetches them from the new place, through a scratch checkout on demand.

Cost: Such a move fetches the jobs' records once more.

Test: `tests/on_demand/test_on_demand_moves.py`.
