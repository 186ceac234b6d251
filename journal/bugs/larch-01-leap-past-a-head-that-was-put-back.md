# larch-01: `recover` leapt past a `head` that was put back, to a rival history

State: fixed

Found by: the tester `larch`, a model. No release has it.

Showed: A store was rolled back, went on, collected and rewound. Then its first history's `head` was put back. `recover` in a
checkout behind that exited 0, with the second history's records and without the first's saved writes.

Cause: The fix of cedar-01 let the survey cross gaps at a live place. It crossed one beyond `head` too, where nothing was proven.

Fix: That fix is undone, so it refuses. For the same leap when `head` is lost, see larch-05.

Cost: cedar-01, a needless refusal, is open again.

Test: `test_a_checkout_behind_a_head_that_was_put_back_leaps_to_no_rival_history`, in `tests/copies/test_left_out.py`.
