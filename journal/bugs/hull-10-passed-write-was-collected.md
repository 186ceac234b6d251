# hull-10: a move loses a write whose spare was collected

State: fixed

Found by: a tester, a model.

Showed: While the closing swap was held up, a write was saved, the history was erased and `head` was deleted. `move`
exited 0 without the write.

Cause: The end mark (loss-80) found the spare's name free.

Fix: The mover reads the anchor after the end mark, and stops if a collection has passed its `head`. If the anchor
cannot be read, it asks the trail.

Cost: One more round trip beside the last copying, while writes are paused.

Test: `test_a_move_stops_at_a_write_that_its_closing_swap_passed`, in `tests/copies/test_departures.py`.
