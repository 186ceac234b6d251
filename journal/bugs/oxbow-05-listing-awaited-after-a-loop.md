# oxbow-05: a listing that was awaited after a loop gave `[]`

State: fixed

Found by: the tester `oxbow`, a model.

Showed: So did an `async for` after an `await`. 0.3.0 has it too.

Cause: mere-03's guard knew only of an `await` after another.

Fix: An `await` raises once the listing has been read to its end in any way, and a loop raises after an `await`.

Not changed: A loop after a loop goes on where that left off, as with any iterator. Raising there would break a program that
takes slices of a listing until one is empty.

Test: The last two in `tests/api/test_interrupted_scans.py`.
