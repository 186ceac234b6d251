# other-28: a fraction past the stated length was accepted

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** `put` took 5,002 characters, and `add` then refused the record.

**Cause.** Only the parser's own limit on whole numbers was checked.

**Fix.** Fractions are measured too, in puts and imports. Stored ones are still read exactly.

**Cost.** None known.

**Test.** `test_a_fraction_past_the_limit_is_refused`.
