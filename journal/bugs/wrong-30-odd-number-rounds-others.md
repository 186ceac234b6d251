# wrong-30: one number with a 19-digit exponent rounded its neighbours

State: fixed

**Found by** the `clients` and `core` testers, both models.

**Showed.** A scan gave 0.12345678901234568 for a number of 23 digits.

**Cause.** If one number could not be read exactly, its whole batch was read as floats.

**Fix.** Only that number is.

**Cost.** None known.

**Test.** `test_a_stored_number_that_is_out_of_range_rounds_no_other`.
