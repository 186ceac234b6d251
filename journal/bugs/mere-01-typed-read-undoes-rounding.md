# mere-01: a typed read undoes the type's own rounding, and passes its bounds

State: fixed

Found by: a tester, a model.

Showed: A field that `__post_init__` had rounded or clamped to 1.0, or that had `Meta(le=1.0)`, was read as
1.00000000000000004.

Cause: The fix of pier-03 put the long number into any field that equalled the rounded float.

Fix: The value is decoded again, with a float from the number's other side. Only a field that follows gets the long
number, and a bound must hold for both. Comparing the floats' identity would not do: `min(x, 1.0)` gives `x` itself.

Failed attempt: With the very next float as the stand-in, a random test found sets that silently lost a member, since it
met its neighbour. Stand-ins now pass over the floats that the value holds.

Cost: If a `float` field would round, the type's code runs twice, on separate objects. Decoding two such fields took
about 37 µs, against 21 (one run, on a busy machine). A bound that lies between the two floats refuses the read, even
if the number meets it.

Test: `test_a_typed_read_does_not_undo_what_the_type_rounds_or_bounds` in `tests/api/test_unchanged_values.py`.
