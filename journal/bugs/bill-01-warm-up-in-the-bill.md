# bill-01: a benchmark's bill can include its warm-up

State: fixed

Found by: a model, timing `everyday`.

Showed: If the store's counts came after the start, a run was billed from before its quiet warm-up: 156 s in place of 60. That understated the bill by about 2%.

Fix: The counts are taken ten times a second until the start, and the last that came in time stands.

Test: `tests/lab/bench/test_marks.py`.
