# maple-06: a small value that breaks a schema takes all of its judge's memory

State: fixed

Found by: a tester, a model. It ran the validator in a process of its own, on ordinary schemas.

Showed: Under a schema for a tree, with a `oneOf` for each node, a value of 276 bytes with one wrong leaf aborted the process at its limit of 3 GB. Under an optional list, a value of 3 MB took over 10 s.
Whoever makes the round runs that check, so by reading, each combiner that took the post would have met the same.

Cause: To report a failed `anyOf` or `oneOf`, the validator lists every fault of every branch, which is exponential in the depth.

Fix: `is_valid` decides, which lists nothing. A second validator only words the refusal, from a copy of the schema in which each choice is inside an `if`. Both values now take under half a second.
If that copy cannot be compiled, or finds no fault, the refusal names no field.

Test: `test_saying_why_a_value_fits_no_choice_does_not_exhaust_the_judge`, in `tests/rules/test_schemas.py`.
