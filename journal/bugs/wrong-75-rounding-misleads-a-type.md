# wrong-75: rounding sends a type's own code down the wrong branch

State: fixed

Found by: a tester, a model, on real processes.

Showed: With 0.99999999999999999 stored and `if self.share >= 1.0: self.share = 0.0`, a typed read gave 0.0.

Cause: The twin was decoded only if the result still held the rounded float, and only such floats were compared.

Fix: [The whole value is compared](../converting-values.md).

Test: `test_a_read_is_refused_if_rounding_changes_what_the_type_does`.
