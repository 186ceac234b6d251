# oncall-03: a move leaves the spares behind

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: After five puts and a move, the old place was cleared, and `head` and the mover's checkout were lost. `recover`
exited 0 with none of the five. On servers other than Amazon S3, later writes did not close the gap.

Cause: A move copies what the index names, and no index names a spare. Nor did the opening round get one.

Fix: The opening round seals the unsealed rounds in a segment, and gets a spare of its own. One spare of them all would
not do, since collection keeps only those that hold one round each.

Cost: One more PUT beside the others of the pause, and one after it.

Limit: A mover that is paused while another finishes, and through an erasure, may upload its segment late. The next
collection deletes it.

Test: `tests/copies/test_spares_after_a_move.py`.
