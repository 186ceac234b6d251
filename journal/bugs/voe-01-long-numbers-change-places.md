# voe-01: a typed read swapped two long numbers that round up to one float

State: fixed

Found by: the tester `voe`, a model. It came with the fix of mere-01.

Showed: A type that took the lesser of them got the greater.

Cause: Below the float, their stand-ins were in the reverse order.

Fix: Stand-ins are given out from the float outwards.

Test: `test_the_lesser_of_two_numbers_that_round_alike_stays_the_lesser`, in `tests/api/test_unchanged_values.py`.
