# reader-05: the manual's way to make a dict of a result fails for a long number

State: fixed

Found by: a tester, a model.

Showed: `msgspec.to_builtins(record)` raised `TypeError` once its value held `0.10000000000000001`.

Cause: Such a number is read as a subclass of `float` that keeps its digits, and msgspec refuses subclasses.

Fix: The manual's call was wrong. It now passes `enc_hook=float`. The product is unchanged.

Test: None. The call was run by hand.
