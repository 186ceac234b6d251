# loss-80: `move` loses a write if `head` is deleted under its closing swap

State: fixed

Found by: a tester, a model.

Showed: On a server like MinIO, a write was saved and `head` deleted while the swap was on its way. `move` exited 0
without the write.

Cause: The move looked for the next spare only before its swap, and stored the end mark after the opening (vault-06).

Fix: Every mover stores the end mark before it opens the new place. If a round has that name, it stops, and advises
`recover --to`. The old place stays closed: a stop notice there could have replaced the address while a recovery was
opening the new place.

Cost: One more PUT while writes are paused, beside the others.

Test: `test_a_move_stops_at_a_write_that_its_closing_swap_passed`, in `tests/copies/test_departures.py`.
